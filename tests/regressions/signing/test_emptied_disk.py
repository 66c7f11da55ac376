"""A key whose data directory is gone must not sign a slot again."""

import threading
import time

import pytest

from regressions.steps import crowd, on_hosts, ready, start_together, told, walk
from rig import Node, background, block, happens, in_parallel, require, until


@pytest.mark.bug("S6")
def test_an_emptied_founder_asks_its_later_peers_before_it_signs(network, trigger):
    """A chain began with validator 0 alone, and has four validators from slot 10 on. In slot 11
    validator 0 comes back with an empty disk, and its chain with a backup of slot 9. Its peers know
    its signature of slot 9, and take one second to be reached.

    In the control an earlier set, of slot 0 only, has a second validator."""
    stakes, last_slot = ([1, 0, 0, 0], 9) if trigger else ([1, 1, 0, 0], 0)
    net = network(4, "--told-slots", stakes=stakes, last_slot=last_slot)
    founder = net[0]
    if not trigger:
        net.roster.add(net.epoch(1, [founder], last_slot=9))
    net.roster.add(net.epoch(10, net, schedule=[1]))
    net.start().advance(9)
    data = block(100_000)
    root = founder.wait_ready(40).publish(9, data, wait=None)
    for slot in (10, 11):
        net.advance(slot)
        net.wait_ready(seconds=40)
        net[1].publish(slot, block(100_000))
    for peer in net[1:]:
        require(peer.get(root, 12_000) == data, f"{peer} lacks the block")
        until(lambda: peer.header(root), 10, f"{peer} has not seen the header")

    founder.kill()
    founder.disk.wipe_host()
    cut = net.links.cut([founder])
    founder.start()
    timer = threading.Timer(1, cut.heal)
    timer.start()
    founder.advance(9)
    second = founder.offer(9, block(100_000))
    timer.join()
    assert not second


@pytest.mark.bug("S11")
def test_witnesses_that_restart_remember_a_header_without_chunks(network, trigger):
    """The proposer dies with its disk while it sends a block on a slow link. All three peers have
    announced the header. In the control they are not restarted."""
    net = on_hosts(network, 4, "--told-slots", "--schedule", 0)
    node, *peers = net.up()
    net.advance(1)
    node.publish(1, block(100_000))
    time.sleep(7)
    net.advance(2)
    events = [peer.events() for peer in peers]
    node.host.cap(up_mbps=10, queue_ms=100)
    node.publish(2, block(2_000_000), wait=None)
    until(lambda: all(it.of_type("announced") for it in events), 3, "no header came", pause=0.01)
    node.kill()
    node.disk.wipe_host()
    time.sleep(0.5)
    if trigger:
        in_parallel(Node.stop, peers)
        in_parallel(Node.start, peers)
    node.start()
    net.advance(2)
    net.wait_ready(seconds=90)
    assert not node.offer(2, block(1000))


def hog(path, is_stopped):
    """Takes all room as soon as it is free, as a runaway log would."""
    with open(path, "ab", buffering=0) as junk:
        while not is_stopped.is_set():
            try:
                junk.write(bytes(1 << 20))
            except OSError:
                time.sleep(0.0005)


@pytest.mark.bug("S7")
def test_a_witness_whose_disk_was_full_does_not_free_a_certified_slot(network, trigger):
    """The block expires while the witness cannot write its record. Both nodes restart, and their
    chains replay. In the control the disk never fills."""
    net, is_stopped = network(2, *told(100), "--schedule", 0), threading.Event()
    node, witness = net
    witness.disk.mount(megabytes=16)
    net.start().advance(5)
    net.wait_ready(seconds=40)
    witness.header(node.publish(5, block(100_000)))
    time.sleep(3)
    net.sandbox.callback(is_stopped.set)
    writer = background(lambda: trigger and hog(witness.disk.path / "junk", is_stopped))
    walk(net, range(6, 160))
    happens(lambda: not witness.disk.segments(), 20)
    node.stop()
    witness.stop()
    is_stopped.set()
    writer.result()

    witness.disk.fill(None)
    node.disk.wipe_host()
    net.start(nodes=[witness, node]).advance(5)
    happens(node.is_ready, 15)
    assert not node.offer(5, block(100_000), wait="dispersed")


@pytest.mark.bug("S5")
@pytest.mark.crowd
def test_a_large_sets_sample_frees_no_certified_slot(network, trigger):
    """A partition parts 136 validators into 37% and 63%. The proposer gets a certificate among the
    37%, and its key is started on a new disk among the 63%. The control has 128 validators."""
    count = 136 if trigger else 128
    net = crowd(network, count, "--told-slots", schedule=[0])
    old, new, minority = net[0], net.add_spare(net[0]), count * 37 // 100
    start_together(net)
    net.advance(1)
    ready(*net)
    net.advance(5)
    old.publish(5, block(2000), timeout_ms=20_000)
    net.links.partition(net[:minority], [*net[minority:], new])
    time.sleep(8)
    net.advance(6)
    old.publish(6, block(2000), timeout_ms=30_000)
    old.kill()
    time.sleep(5)

    new.start().advance(6)
    # A waiting publish slows the node's dials, so its chain waits until it is ready.
    time.sleep(20)
    happens(new.is_ready, 40, pause=0.5)
    assert not new.insist(6, block(2000), 30, pause=0.5)
