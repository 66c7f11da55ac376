"""One node has a draft of an epoch, which the rest of the network does not go by."""

import time

import pytest

from regressions.chains import ONE_PROPOSER, first_block, listed
from regressions.sets.test_withdrawn_epochs import withdraw
from regressions.steps import change_roster, walk
from rig import block, happens, require, until
from rig.sandbox import run


def epochs(node):
    return [it["first_slot"] for it in node.status()["roster"]["epochs"]]


@pytest.mark.bug("W214")
@pytest.mark.parametrize("question", ["verify", "list"])
@pytest.mark.parametrize("draft", ["only_it_has", "differs"])
def test_a_past_draft_is_not_taken_for_the_networks_set(network, trigger, draft, question):
    """The draft has slots 10 to 19. From slot 20 on, all nodes have one set again."""
    net = network(4, *ONE_PROPOSER)
    node, own = net[3], net.roster.copy(net.folder / "own.toml")
    node.configure(roster=str(own.path))
    first_block(net)
    if draft == "differs":
        change_roster(net, "--at-slot", 10, reloaded=net[:3])
    if trigger:
        run(net.build, "roster", "change", own.path, "--at-slot", 10, "--schedule", 1)
    else:
        net.roster.copy(own.path)
    node.reload()
    time.sleep(0.5)
    if draft == "differs":
        net.give(net.epoch(20, net[:], schedule=[0]))
    else:
        # The manual's advice for an epoch that a node should not have taken.
        change_roster(net, "--at-slot", 20, reloaded=net[:3])
        net.roster.copy(own.path)
        node.reload()
    until(lambda: all(20 in epochs(it) for it in net), 10, "the later set was not taken")
    net.advance(10)
    published = require(net[0].offer(10, block(), wait="dispersed"))
    net.advance(20)
    happens(node.is_ready, 10)
    time.sleep(4)
    require(net[1].verify(published["certificate"]))
    if question == "verify":
        reply = node.verify(published["certificate"])
        assert reply.status in (200, 409, 503), reply
    else:
        assert listed(node, 10) in ([published.root], "catching_up"), node.slot_blocks(10)


@pytest.mark.bug("K24")
def test_a_backup_has_a_withdrawn_epoch_that_another_has_replaced(network, trigger):
    """After an epoch with a last slot, the draft and its replacement begin in the same slot."""
    net = network(4, *ONE_PROPOSER, last_slot=9)
    first_block(net)
    roster = net.roster.path.read_text()
    change_roster(net, "--schedule", 1)
    backup = withdraw(net, roster, [10])
    change_roster(net, "--schedule", 2)
    net.advance(10)
    net[2].publish(10, block())
    net[1].stop()
    net[1].disk.restore(backup) if trigger else net[1].disk.wipe()
    net[1].start().network.advance(11)
    if not happens(net[1].is_ready, 10):
        net[1].restart().advance(11)
    assert happens(net[1].is_ready, 10), net[1].readiness()


def follow_through_a_withdrawal(network, trigger, *next_epoch):
    """A follower with no chain runs on while the validators withdraw an epoch, one at a time.
    In the control that epoch is never given. Returns the network and the follower."""
    net = network(4, *ONE_PROPOSER)
    follower, first = net.add_follower(net[:3]), net.roster.copy(net.folder / "first.toml")
    follower.configure(roster=str(first.path), trust_upstreams=True)
    first_block(net)
    follower.start().wait_ready()
    if trigger:
        change_roster(net, "--schedule", 1, "--at-slot", 10, reloaded=net[:])
        until(lambda: 10 in epochs(follower), 15, "the follower does not take the epoch")
    first.copy(net.roster.path)
    if next_epoch:
        run(net.build, "roster", "change", net.roster.path, *next_epoch)
    for node in net:
        node.stop()
        (node.disk.path / "10.epoch").unlink(missing_ok=True)
        node.start().advance(2)
        node.wait_ready()
    walk(net, range(3, 11), net[:], pause=0.1)
    return net, follower


@pytest.mark.bug("K25")
def test_a_follower_with_no_chain_drops_a_withdrawn_epoch(network, trigger):
    _, follower = follow_through_a_withdrawal(network, trigger)
    until(lambda: follower.status()["slot"] == 10, 15, "the follower is not in the slot")
    time.sleep(2)
    if not happens(follower.is_ready, 8):
        follower.restart()
    assert happens(follower.is_ready, 8), follower.readiness()


@pytest.mark.bug("W215")
def test_a_follower_with_no_chain_judges_by_no_withdrawn_epoch(network, trigger):
    net, follower = follow_through_a_withdrawal(network, trigger, "--at-slot", 20)
    published = require(net[0].offer(10, block(), wait="dispersed"))
    walk(net, range(11, 22), net[:], pause=0.1)
    until(lambda: follower.status()["slot"] >= 20, 15, "the follower is not in the slot")
    happens(follower.is_ready, 10)
    time.sleep(3)
    reply = follower.verify(published["certificate"])
    assert reply.status in (200, 409, 503), reply


@pytest.mark.bug("L79")
def test_full_disks_and_an_old_roster_withdraw_no_epoch(network, trigger):
    """Nobody deletes a file. A node whose own disk has had no fault must keep both epochs."""
    net = network(4, *ONE_PROPOSER)
    for node in net[2:]:
        node.disk.mount(4)
    first_block(net)
    old = net.roster.path.read_text()
    for node in net[2:] if trigger else ():
        node.disk.fill()
    change_roster(net, "--at-slot", 10, reloaded=[])
    change_roster(net, "--at-slot", 20, "--schedule", 1)
    until(lambda: all(epochs(it) == [0, 10, 20] for it in net), 10, "the epochs were not taken")
    time.sleep(1)
    net.roster.path.write_text(old)
    for node in net[2:]:
        node.stop()
        node.disk.fill(None)
        node.start().advance(2)
    time.sleep(2)
    net[0].restart().advance(2)
    time.sleep(3)
    assert epochs(net[0]) == [0, 10, 20]
