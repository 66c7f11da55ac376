"""Once a node says that it is safe to wipe, its peers really have all that it owes.

With its trigger, a case may also pass by a drain that does not end. In its control the drain must.
"""

import time

import pytest

from regressions.steps import (
    begun,
    by_clock,
    change_roster,
    drains,
    flip_bit,
    gets,
    in_a_loop,
    ready,
    replace_disk,
    restart,
)
from rig import block, happens, require, until


@pytest.mark.bug("L31")
def test_a_peer_does_not_confirm_its_damaged_copy(network, trigger):
    """A bit flips at one of two holders, which has 40% of the stake, and the other is drained."""
    net, data = network(4, "--schedule", 0, stakes=[2, 1, 1, 1]).up(), block(100_000)
    rich, node = net[0], net[3]
    root = node.supply(data)
    time.sleep(0.1)
    rich.supply(data)
    if trigger:
        (segment,) = rich.disk.damage().glob("*.custody")
        flip_bit(segment, segment.read_bytes().index(data[3000:3030]))
    time.sleep(2)
    if not drains(node, 40):
        assert trigger
        return
    node.stop()
    # Until a restart or later blocks, the other node may still have the block in memory.
    rich.restart().wait_ready()
    node.disk.wipe()
    node.start()
    assert net[1].fetch(root, 15_000)


@pytest.mark.bug("L32")
def test_confirmers_that_have_died_do_not_count(network, trigger):
    """They lose their disks, and half a minute later the node is asked again. In the control they
    keep their disks."""
    net = begun(network(4, "--slot-ms", 1000).up())
    node, root = net[3], net[3].supply(block(100_000))
    # A slow drain would also ask this one.
    net[2].stop()
    require(drains(node, 20), "the drain does not end")
    net[2].start().wait_ready(40)
    time.sleep(2)
    for confirmer in net[:2]:
        confirmer.kill()
        if trigger:
            confirmer.disk.wipe()
    time.sleep(30)
    if drains(node, 5):
        node.stop()
        node.disk.wipe()
        net.start(nodes=[*net[:2], node])
        happens(node.is_ready, 20)
        assert gets(net[2], root)


@pytest.mark.bug("L51")
def test_confirmers_that_run_on_with_dead_disks_do_not_count(network, trigger):
    """In the control the disks stay sound."""
    net = network(4, "--slot-ms", 1000).up()
    node, root = net[0], net[0].supply(block(50_000))
    require(drains(node, 30), "the drain does not end")
    time.sleep(3)
    dying = [peer for peer in net[1:] if trigger and peer.custody(root) != 0]
    for peer in dying:
        peer.disk.damage("dead").rename(peer.home / "dead")
        # A file in its place keeps the node from making the directory again.
        peer.disk.path.touch()
    time.sleep(20)
    if not drains(node, 10):
        assert trigger
        return
    restart(net, [node, *dying], wiped=[node, *dying])
    ready(*net)
    assert gets(net[3], root)


@pytest.mark.bug("L28")
@pytest.mark.seconds(60)
def test_a_node_that_missed_an_epoch_does_not_drain_to_leavers(network, trigger):
    """Two of five leave, and are stopped after the retention. In the control the draining node gets
    the reload too."""
    net = network(5, "--schedule", 2, *by_clock(100, 500)).up()
    node, leaves = net[4], net.slot() + 10
    change = ("--remove", net[0].key, "--remove", net[1].key, "--at-slot", leaves)
    change_roster(net, *change, reloaded=net[:4] if trigger else net)
    net.reach(leaves + 80)
    supplied, supplied_in = node.offer_supply(block(100_000)), net.slot()
    if not drains(node, 10) or not supplied:
        assert supplied.status and trigger
        return
    node.stop()
    node.disk.wipe()
    net.reach(leaves + 110)
    net[0].stop()
    net[1].stop()
    node.start().wait_ready(20)
    answer = gets(net[2], supplied.root)
    require(net.slot() - supplied_in < 100, "the machine was too slow")
    assert answer


@pytest.mark.bug("L30")
def test_peers_with_a_shorter_retention_do_not_confirm_a_longer_one(network, trigger):
    """`retained_slots` is raised, and half of the nodes have restarted. In the control all have."""
    net = network(4, "--schedule", 0, *by_clock(100, 300)).up()

    def restart_in_turn(nodes):
        for it in nodes:
            it.restart()
        net.wait_ready()

    net.roster.set(retained_slots=1000)
    restart_in_turn(net[2:] if trigger else net)
    node, root, supplied_in = net[3], net[3].supply(block(100_000)), net.slot()
    if not drains(node, 20):
        assert trigger
        return
    node.stop()
    node.disk.wipe()
    net.reach(supplied_in + 130)
    node.start()
    restart_in_turn(net[:2])
    assert gets(net[2], root)


@pytest.mark.bug("L30")
def test_peers_that_promise_no_time_do_not_confirm_ten_minutes(network, trigger):
    """`retained_slots` is taken out of the roster, and only the draining node has restarted.
    In the control all have."""
    net = network(4, "--told-slots", "--schedule", 0, "--retained-slots", 100).up()
    node = net[3]
    net.advance(1)
    net.roster.set(retained_slots=None)
    for it in [node] if trigger else net:
        it.restart()
    net.advance(5)
    happens(lambda: all(it.is_ready() for it in net), 20)
    root = net[0].publish(5, block(100_000))
    time.sleep(2)
    if not drains(node, 20) or not node.custody(root):
        assert trigger
        return
    for slot in range(6, 130):
        net.advance(slot)
        if slot % 10 == 0:
            net[0].publish(slot, block(2000))
        time.sleep(0.05)
    time.sleep(3)
    is_safe = drains(node, 5)
    node.get(root)
    if is_safe:
        replace_disk(node)
        net.advance(130)
        happens(node.is_ready, 20)
        assert any([gets(node, root), gets(net[1], root)])


class FastChain:
    """Tells a slot every 100 ms, and has validator 0 publish in every fourth."""

    def __init__(self, net):
        self.net, self.slot = net, 1
        in_a_loop(net, self.step, pause=0.1)

    def step(self):
        self.slot += 1
        for node in self.net.running:
            node.call(f"/v1/slots/{self.slot}", b"", seconds=1)
        if self.slot % 4 == 0:
            self.net[0].offer(self.slot, block(100), seconds=1)

    def wait_for(self, slot):
        until(lambda: self.slot >= slot, 100, "the chain is too slow")


@pytest.mark.bug("L46")
def test_a_wiped_node_takes_back_the_blocks_that_it_drained_to_a_joiner(network, trigger):
    """The chain outruns its slot duration. The joiner has a quarter of the stake, and restarts once
    the old set's slots are over 104 old. Its disk dies after the other's has been replaced.
    In the control the joiner does not restart."""
    net = network(2, "--told-slots", "--schedule", 0, stakes=[3, 3]).up()
    node, leaver = net

    def drain_and_wipe(it):
        require(drains(it, 60), "the drain does not end")
        it.stop()
        it.disk.wipe()

    net.advance(1)
    root, joiner = node.publish(1, block(3000)), net.add_validator()
    change_roster(net, "--add", joiner.home / "entry.toml", "--remove", leaver.key, "--at-slot", 20)
    joiner.start()
    chain = FastChain(net)
    chain.wait_for(23)
    joiner.wait_ready()
    drain_and_wipe(leaver)
    chain.wait_for(140)
    if trigger:
        joiner.restart()
    ready(node, joiner)
    drain_and_wipe(node)
    ready(node.start(), joiner)
    time.sleep(10)
    node.header(root)

    joiner.kill()
    joiner.disk.wipe()
    ready(node, joiner.start(), seconds=100)
    assert gets(node, root)
