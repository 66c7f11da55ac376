"""After an outage or a spell of loss, a node becomes ready, and then has and serves its blocks."""

import random
import time

import pytest

from regressions.steps import crowd, in_a_loop, on_hosts, ready, start_together
from rig import Node, background, block, happens, in_parallel, require


def certify(net, size):
    """Validator 0 has a block certified in the next slot that allows it. Returns its root."""
    data = block(size)
    for _ in range(20):
        net.reach(slot := net.slot() + 1)
        if reply := net[0].offer(slot, data, wait="dispersed"):
            return reply.root
        time.sleep(0.2)
    return require(reply, "no block is certified")


def start_on_slow_links(net):
    for node in net.nodes:
        node.host.cap(20, 20, queue_ms=100)
    start_together(net.nodes)
    ready(*net.nodes, seconds=40)
    time.sleep(3)


def times_ready_too_soon(node, roots, has_noticed=lambda: True):
    """How often in 40 s the node is ready while it has nothing of one of these blocks."""
    count, end = 0, time.monotonic() + 40
    while time.monotonic() < end:
        is_ready, lacks = node.is_ready(), 0 in [node.custody(root) for root in roots]
        if is_ready and not lacks:
            break
        count += bool(is_ready and has_noticed())
        time.sleep(0.3)
    return count


@pytest.mark.bug("K5")
def test_a_follower_is_not_ready_without_the_blocks_of_its_outage(network, trigger):
    """It is cut off for 15 s. The control kills it for that time instead."""
    net = on_hosts(network, 4, "--slot-ms", 1000, "--schedule", 0)
    follower = net.add_follower(net[1:3])
    follower.flags = net[0].flags
    start_on_slow_links(net)
    net.links.cut([follower]) if trigger else follower.kill()
    roots = [certify(net, 800_000) for _ in range(15)]
    net.links.heal() if trigger else follower.start()
    assert times_ready_too_soon(follower, roots) < 2


@pytest.mark.bug("K5")
def test_two_nodes_that_were_cut_off_together_are_not_ready_without_the_blocks(network, trigger):
    """The cut lasts 15 s. The control cuts off one alone."""
    net = on_hosts(network, 7, "--slot-ms", 1000, "--schedule", 0)
    node, side = net[6], 5 if trigger else 6
    start_on_slow_links(net)
    with net.links.partition(net[:side], net[side:]):
        roots = [certify(net, 800_000) for _ in range(15)]
    # A header of the outage shows that it has heard from the others.
    assert times_ready_too_soon(node, roots, lambda: node.header(roots[0]) and node.is_ready()) < 2


@pytest.mark.bug("K1")
def test_two_wiped_nodes_are_not_ready_while_the_holders_are_down(network, trigger):
    """The control keeps the holders up."""
    net = on_hosts(network, 4, "--slot-ms", 1000, "--schedule", 0).up()
    root = certify(net, 50_000)
    time.sleep(5)
    in_parallel(Node.kill, net if trigger else net[2:])
    for node in net[2:]:
        node.disk.wipe()
        node.start()
    assert not (happens(net[3].is_ready, 20) and net[3].custody(root) == 0)


@pytest.mark.bug("L52")
@pytest.mark.parametrize(
    ("stakes", "hidden", "order"),
    [([30, 45, 25], [], [1, 0, 1]), ([1] * 6, [3, 4, 5], [5, 4, 3, 1, 0, 5, 4, 3])],
    ids=["uneven", "nat"],
)
def test_replaced_disks_keep_a_named_proposers_block(network, trigger, stakes, hidden, order):
    """Validator 2 is offline, and disks are replaced one at a time. In the control nobody is."""
    net = network(len(stakes), "--told-slots", "--told-proposers", stakes=stakes)
    net.hide(net[it] for it in hidden)
    proposer, roots = net.up()[0], {}
    if trigger:
        net[2].kill()
    for slot in range(1, 15):
        net.advance(slot, proposer=proposer)
        roots[slot] = proposer.publish(slot, block(1000))
    for node in (net[it] for it in order):
        node.kill()
        node.disk.wipe()
        node.start().advance(14, proposer)
        node.wait_ready()
        time.sleep(3)
    assert proposer.fetch(roots[3], 12_000)


@pytest.mark.bug("K21")
@pytest.mark.crowd
def test_a_frequent_proposer_is_ready_soon_after_a_cut(network, trigger):
    """Of 60 validators 18 are down. One has every third turn, so its upload is always capped, and
    it is cut off for 16 s. In the control it publishes nothing."""
    net = crowd(network, 60, "--slot-ms", 1000, schedule=[0, 1, 2])
    start_together(net[:42])
    ready(*net[:42])
    node, first = net[0], net.slot() + 1
    for nth in range(22 + 30):
        net.wait_for_slot(slot := first + nth, offset=0)
        if nth == 6:
            net.links.cut([node])
        elif nth == 22:
            net.links.heal()
        if trigger and slot % 3 == 0:
            node.offer(slot, block(), seconds=0.5)
        if nth > 22 and node.is_ready():
            return
    time.sleep(1)
    assert node.is_ready()


def propose(node, slot):
    """Publishes about 10 kB. A quarter of the blocks are streamed."""
    data = block(1 + int(random.expovariate(1 / 10_000)))
    if random.random() >= 0.25:
        return node.offer(slot, data, wait="dispersed", timeout_ms=6000)
    writer, step = node.open_stream(slot), len(data) // 4 + 1
    for at in range(0, len(data), step):
        writer.write(data[at : at + step])
        time.sleep(random.random() * 0.15)
    return writer.finish()


@pytest.mark.bug("K20")
@pytest.mark.seconds(60)
def test_a_spell_of_loss_leaves_a_ready_nodes_supplies_within_reach(network, trigger):
    """Three of five propose every 300 ms. One node loses 55% of what it sends, for 4 s at a time,
    until it takes its uplink for under 0.4 Mbps. The control leaves out the loss."""
    net = on_hosts(network, 5, "--slot-ms", 300, "--proposers-per-slot", 3).up()

    def next_slot():
        net.reach(slot := net.slot() + 1)
        for node in net:
            background(propose, node, slot)

    in_a_loop(net, next_slot, pause=0)
    time.sleep(3)
    for holder in net[1:4]:
        for _ in range(5 if trigger else 0):
            with net.links.lose(55, [holder], one_way=True):
                time.sleep(4)
            if holder.status()["up_mbps"] < 0.4:
                break
            time.sleep(2)
        time.sleep(3)
        ready(holder, net[0], seconds=40)
        answer = net[0].fetch(holder.supply(block(50_000)), 30_000)
        assert answer and answer.seconds < 12
