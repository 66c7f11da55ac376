"""An epoch that is not the network's stays out, whether a backup or a reload brings it."""

import time

import pytest

from regressions.chains import ONE_PROPOSER, drain_and_replace, first_block
from regressions.steps import change_roster, told, walk
from rig import happens, require, until
from rig.sandbox import run

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(30)]


def withdraw(net, roster, firsts, endings=("epoch", "spare.epoch", "given")):
    """Withdraws epochs as the manual says. Returns a backup of node 1 that still has them."""
    for node in net:
        node.stop()
    backup = net[1].disk.back_up()
    net.roster.path.write_text(roster)
    for node in net:
        for name in (f"{first}.{ending}" for first in firsts for ending in endings):
            (node.disk.path / name).unlink(missing_ok=True)
    net.up()
    return backup


def restore(node, backup):
    """Restarts the node on the backup, or with None on an empty directory, in slot 9."""
    node.stop()
    node.disk.restore(backup) if backup else node.disk.wipe()
    node.start().network.advance(9)


@pytest.mark.bug("W82")
def test_a_backup_has_a_withdrawn_epoch_of_the_roster(network, trigger):
    net = network(4, *ONE_PROPOSER)
    first_block(net)
    roster = net.roster.path.read_text()
    change_roster(net, "--schedule", 1, "--at-slot", 10)
    backup = withdraw(net, roster, [10], ["epoch"])
    restore(net[1], backup if trigger else None)
    assert not net[1].wait_ready().offer(10, b"out of turn")
    net.advance(10)
    net[0].publish(10, b"in turn")
    net[1].reload()
    happens(lambda: not net[1].is_ready(), 5)
    assert happens(net[1].is_ready, 15)


@pytest.mark.bug("W169")
@pytest.mark.parametrize("route", ["the_chain_gave_it", "two_peers_have_new_disks"])
def test_a_backup_has_a_withdrawn_epoch_of_which_peers_have_no_mark(network, trigger, route):
    net = network(4, *ONE_PROPOSER)
    first_block(net)
    roster = net.roster.path.read_text()
    if route == "the_chain_gave_it":
        net.give(net.roster["epoch"][0] | {"first_slot": 10, "schedule": [1]})
    else:
        change_roster(net, "--schedule", 1, "--at-slot", 10)
    backup = withdraw(net, roster, [10])
    net.advance(2)
    for node in net[2:] if route == "two_peers_have_new_disks" else ():
        drain_and_replace(node, 2)
    restore(net[1], backup if trigger else None)
    happens(net[1].is_ready, 15)
    assert not net[1].offer(10, b"out of turn")
    net.advance(10)
    net[0].publish(10, b"in turn")
    net[1].restart().advance(10)
    assert happens(net[1].is_ready, 15)


@pytest.mark.bug("W181")
def test_a_backup_has_two_withdrawn_epochs(network, trigger):
    net, firsts = network(4, *ONE_PROPOSER), (10, 20) if trigger else (10,)
    first_block(net)
    roster = net.roster.path.read_text()
    for first in firsts:
        change_roster(net, "--schedule", first // 10, "--at-slot", first)
    backup = withdraw(net, roster, firsts)
    net.advance(2)
    for node in net[2:]:
        drain_and_replace(node, 2)
    restore(net[1], backup)
    happens(net[1].is_ready, 15)
    assert not net[1].offer(10, b"out of turn")


@pytest.mark.bug("W83")
def test_a_reload_refuses_another_networks_roster_after_the_first_epoch_expired(network, trigger):
    net = network(4, *told(100))
    other = net.sandbox.folder / "other"
    run(net.build, "init", "--validators", 3, "--out", other, "--port", net.first_port, *told(100))
    run(net.build, "roster", "change", other / "roster.toml", "--at-slot", 300)
    change_roster(net.up(), "--at-slot", 5)
    walk(net, range(1, 200 if trigger else 50))
    for text in ((other / "roster.toml").read_text(), net.roster.path.read_text()):
        net.roster.path.write_text(text)
        net[0].reload()
        time.sleep(2)
    net.advance(300)
    time.sleep(6)
    require(net[1].readiness())
    assert net[0].readiness()


@pytest.mark.bug("W50")
def test_a_reload_that_is_refused_takes_no_epoch(network, trigger):
    net, extra = network(4, *ONE_PROPOSER).up(), 30 if trigger else 70
    wrong = net.roster.copy(net.folder / "wrong.toml")
    for slot in sorted([50, extra]):
        run(net.build, "roster", "change", wrong.path, "--at-slot", slot)
    change_roster(net, "--at-slot", 50)

    def epochs(node):
        return [it["first_slot"] for it in node.status()["roster"]["epochs"]]

    until(lambda: all(epochs(it) == [0, 50] for it in net), 10, "the epoch was not taken")
    right = net.roster.copy(net.folder / "right.toml")
    wrong.copy(net.roster.path)
    net[3].reload()
    time.sleep(3)
    right.copy(net.roster.path)
    net[3].restart()
    walk(net, [extra + 1], pause=6)
    assert extra not in epochs(net[3])
