"""A wiped node is not ready without its custody, however many blocks or validators there are."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.steps import crowd, drain_by_api, gets, in_a_loop, patiently, ready, start_together
from rig import Node, block, happens, in_parallel, require, until
from rig.delay import delay_links


def tell(node, slot):
    patiently(lambda: node.call(f"/v1/slots/{slot}", b""))


def publish(node, slot, data, wait="dispersed"):
    return patiently(lambda: node.offer(slot, data, wait=wait)).root


def lose_disk(node):
    node.kill()
    node.disk.wipe()
    return node.start()


@pytest.mark.bug("K1")
@pytest.mark.seconds(160)
def test_a_wiped_node_reads_an_idle_chains_long_lists_before_it_is_ready(network, trigger):
    """Four validators are 250 ms apart there and back, and all propose every 100 ms. After a minute
    of empty blocks come eight real ones. In the control there is no delay."""
    net = network(4, "--slot-ms", 100, "--proposers-per-slot", "all")
    delay_links(net, 0.125 if trigger else 0)
    for it in net:
        it.flags = ["--max-up-mbps", 20, "--max-down-mbps", 20]
    node, waiting, roots, last_slots = net.up()[3], [], [], {}

    def propose(proposer):
        if last_slots.get(proposer) != (slot := net.slot()):
            last_slots[proposer] = slot
            data = waiting[-1] if proposer is net[0] and waiting else b""
            if (reply := proposer.offer(slot, data)) and data:
                roots.append(reply.root)
                waiting.pop()

    for it in net:
        in_a_loop(net, lambda it=it: propose(it), pause=0.02)
    time.sleep(60)
    waiting.extend(block() for _ in range(8))
    until(lambda: len(roots) == 8 and all(map(node.custody, roots)), 30, "they are not confirmed")
    time.sleep(5)
    drain_by_api(node, 30)
    if happens(lose_disk(node).is_ready, 90):
        assert 0 not in map(node.custody, roots)


@pytest.mark.bug("L33")
@pytest.mark.seconds(200)
def test_a_wiped_node_on_a_fast_chain_is_not_ready_without_its_supplies(network, trigger):
    """The chain supplies each full block before it votes, which fills the room for pins that are
    taken back on trust. Every 200 slots it supplies another block at two validators. The control
    leaves out the supplies of the live blocks."""
    net = network(3, "--told-slots", "--max-block-bytes", 2000, "--schedule", 0).up()
    node, began, supplied = net[0], time.monotonic(), []
    for slot in range(1, 2800):
        in_parallel(lambda it: tell(it, slot), net)
        publish(node, slot, data := block(2000))
        if trigger:
            patiently(lambda: node.offer_supply(data))
        if slot % 200 == 0:
            data = block(2000)
            supplied += {patiently(lambda: it.offer_supply(data)).root for it in net[:2]}
    time.sleep(3)
    net.wait_ready()

    tell(lose_disk(node), 2799)
    if happens(node.is_ready, 150):
        has_all = happens(lambda: 0 not in map(node.custody, supplied), 20)
        is_owed = time.monotonic() - began < 580 and all(map(net[1].custody, supplied))
        require(is_owed, "the supplies have expired")
        assert has_all or not node.is_ready()


def publish_empty_blocks(net, end):
    """Every validator publishes one in each slot before `end`, as fast as it can."""
    barrier = threading.Barrier(len(net.validators), timeout=60)

    def work(node):
        with ThreadPoolExecutor(3) as pool:
            for first in range(1, end, 20):
                tell(node, first)
                barrier.wait()
                slots = range(first, min(first + 20, end))
                list(pool.map(lambda slot: publish(node, slot, b"", wait=None), slots))

    in_parallel(work, net)


@pytest.mark.bug("L34")
@pytest.mark.seconds(530)
def test_wiped_nodes_are_not_ready_without_the_blocks_beyond_65536(network, trigger):
    """A DAG mempool outruns its slot duration, so 70,000 empty blocks and then 20 real ones are
    past their slots and within their ten minutes. Each validator is wiped once all are ready.
    The control has 56,000 empty blocks."""
    net = network(2, "--proposers-per-slot", "all", "--told-slots", "--slot-ms", 50).up()
    first, roots = 35_000 if trigger else 28_000, []
    publish_empty_blocks(net, first)
    # A clean restart ends the backlog that this haste has left on the links.
    in_parallel(Node.stop, net)
    start_together(net)
    in_parallel(lambda node: tell(node, first), net)
    net.wait_ready()
    time.sleep(7)

    published_at = time.monotonic()
    for slot in range(first, first + 10):
        in_parallel(lambda node: tell(node, slot), net)
        roots += [publish(node, slot, block(2000)) for node in net]
    # Ten minutes of these slots are 12,000.
    for slot in range(first + 59, first + 12_209, 50):
        in_parallel(lambda node: tell(node, slot), net)
    publish(net[0], slot, b"last")

    def has_all(node):
        return all(map(node.custody, roots))

    until(lambda: all(in_parallel(has_all, net)), 20, "not all have the blocks")
    was_short = False
    for node in net:
        tell(lose_disk(node), slot)
        if not happens(lambda: all(it.is_ready() for it in net), 100):
            break
        was_short |= not has_all(node)
    is_kept = all(in_parallel(lambda root: gets(net[0], root), roots))
    require(is_kept or time.monotonic() - published_at < 590, "the ten minutes are over")
    assert is_kept and not was_short


@pytest.mark.bug("K2")
@pytest.mark.crowd
def test_a_wiped_node_of_a_large_set_is_not_ready_without_its_custody(network, trigger):
    """The chain names the proposers. Of 200 validators, 45% have no address and 30% are offline.
    The control has 128, in the same shares."""
    count = 200 if trigger else 128
    net = crowd(network, count, "--slot-ms", 3000, "--told-slots", "--told-proposers")
    net.hide(it for it in net if it.number % 20 >= 11)
    up, proposer, node, roots = net[: count * 7 // 10], net[1], net[19], []
    start_together(up)
    net.advance(1, proposer=proposer)
    ready(*up)
    for slot in range(2, 7):
        net.advance(slot, proposer=proposer)
        roots.append(proposer.publish(slot, block(), timeout_ms=20_000))
        require(all(in_parallel(lambda it: it.fetch(roots[-1], 12_000), up)), "a block is late")
    net.advance(7, proposer=proposer)
    time.sleep(2)
    require(all(map(node.custody, roots)), "the node has not confirmed the blocks")

    lose_disk(node).advance(7, proposer)
    if happens(node.is_ready, 90, pause=0.1):
        assert all(map(node.custody, roots))
