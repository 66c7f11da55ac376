"""A validator set that a node has gone by outlasts a restart."""

import time

import pytest

from regressions.steps import restart
from rig import block, require, until


@pytest.mark.bug("L15")
def test_an_old_roster_does_not_withdraw_an_epoch_that_was_taken_at_a_start(network, trigger):
    """In the control the nodes take the epoch by SIGHUP."""
    net = network(5, "--told-slots", schedule=[4]).up()
    removed, old_roster = net[4], net.roster.read()

    def restart_one_by_one(slot):
        for node in net:
            require(node.stop() == 0, f"{node} does not stop cleanly")
            node.start().advance(slot)

    def epochs():
        return [node.status()["epoch"] for node in net]

    net.advance(1)
    removed.publish(1, block(14))
    net.roster.add(net.epoch(5, net[:4], schedule=[0], seed=old_roster["epoch"][0]["seed"]))
    if trigger:
        restart_one_by_one(1)
    else:
        for node in net:
            node.reload()
    until(lambda: all(node.status()["next_epoch"] for node in net), 10, "no new epoch")
    time.sleep(1)
    net.advance(6)
    require(epochs() == [5] * 5 and removed.offer(6, block(11)).status == 403)

    net.roster.write(old_roster)
    restart_one_by_one(7)
    net.wait_ready(net[:4])
    assert epochs() == [5] * 5
    assert not removed.offer(7, block(33), wait="dispersed")


@pytest.mark.bug("L70")
def test_withdrawing_a_wrong_set_keeps_the_right_one_at_other_nodes(network, trigger):
    """Two nodes are given the right set for slot 10, and two a wrong one, which the operator
    withdraws as the manual says. In the control no wrong set is given."""
    net = network(4, "--told-slots", "--schedule", 0).up()
    right, wrong, epoch = net[:2], net[2:], net.roster["epoch"][0] | {"first_slot": 10}
    net.advance(1)
    net[0].publish(1, block(5))
    net.give(epoch | {"schedule": [1]}, right)
    net.give(epoch | {"schedule": [2]}, wrong if trigger else [])
    for node in net:
        node.stop()
    for node in wrong:
        for name in ("10.epoch", "10.spare.epoch", "10.given"):
            (node.disk.path / name).unlink(missing_ok=True)
    net.start().advance(2)
    time.sleep(4)
    net.give(epoch | {"schedule": [1]}, wrong)
    restart(net, right)
    net.advance(9)
    time.sleep(4)
    net.advance(10)
    assert all((node.disk.path / "10.epoch").exists() for node in net)
    assert not net[0].offer(10, block(5))
