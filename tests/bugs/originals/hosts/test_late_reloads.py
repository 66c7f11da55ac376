"""A late reload at nodes that have no block of the epoch's slots."""

import time

import pytest

from regressions.sets.test_late_epochs import denials, last_epoch
from rig import block, require, until
from rig.sandbox import run


@pytest.mark.wrong_answer
def test_a_reload_on_the_side_without_the_block(network, trigger):
    net = network(10, "--told-slots", "--schedule", 0).start()
    net.advance(4)
    net.wait_ready()[0].publish(4, block(1000))
    net.advance(5)
    time.sleep(1)
    with net.links.partition(net[:6], net[6:]):
        reply = net[0].offer(5, block(1000), wait="dispersed")
        root = require(reply).root
        blocks = [(5, root, reply["certificate"])]
        run(net.build, "roster", "change", net.roster.path, "--at-slot", 5, "--schedule", 1)
        if trigger:
            for node in net:
                node.reload()
            time.sleep(2)
    if not trigger:
        time.sleep(8)
        for node in net:
            node.reload()
    time.sleep(10)
    print(
        "RESULT",
        [
            (last_epoch(it), it.readiness(), "too late" in it.log(), list(denials(it, blocks)))
            for it in net
        ],
    )
    assert not [it for it in net if list(denials(it, blocks))]


@pytest.mark.wrong_answer
@pytest.mark.parametrize("state", ["in touch", "cut off"])
def test_a_late_reload_at_a_follower(network, trigger, state):
    net = network(4, "--slot-ms", 1000)
    follower = net.add_follower(net[:2])
    net.up(nodes=net.nodes)
    from regressions.sets.test_late_epochs import certify_and_install

    blocks = certify_and_install(net, trigger)
    if state == "cut off":
        with net.links.cut([follower]):
            until(lambda: not follower.is_ready(), 30, "ready")
            follower.reload()
            time.sleep(2)
    else:
        follower.reload()
    time.sleep(6)
    print(
        "RESULT",
        last_epoch(follower),
        follower.readiness(),
        "too late" in follower.log(),
        list(denials(follower, blocks)),
        [follower.verify(it[2]).error for it in blocks],
    )
    assert not list(denials(follower, blocks))
