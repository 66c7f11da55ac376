"""Blocks, answers and certificates on hosts whose links are capped, lossy or cut for a while."""

import random
import time
from pathlib import Path

import pytest

from regressions.answers.asking import Certified, ending
from regressions.chains import ONE_PROPOSER
from regressions.steps import DENIALS, in_a_loop, on_hosts, patiently, start_together, told
from rig import background, block, happens, in_parallel, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(90)]


def capped(network, count, mbps, slot_ms, proposers, upstreams=(), follower_mbps=None, guard=None):
    """Validators that take turns, and perhaps a follower, which are all ready."""
    net = on_hosts(network, count, "--slot-ms", slot_ms, schedule=list(range(proposers)))
    for node in net[:proposers] if guard else ():
        node.configure(guard=guard)
    if upstreams:
        net.add_follower([net[it] for it in upstreams]).flags = list(net[0].flags)
    for node in net.nodes:
        rate = mbps if node in net else follower_mbps or mbps
        node.host.cap(rate, rate, queue_ms=100)
    start_together(net.nodes)
    return net.wait_ready(net.nodes)


def publish_in_turns(net, size, then):
    """Until the case ends, each slot's proposer publishes. `then` is given the root."""

    def step():
        net.wait_for_slot(slot := net.slot() + 1)
        if reply := net.proposer(slot).offer(slot, block(size)):
            then(reply.root)

    in_a_loop(net, step, 0)


def wait_for(node, root, seconds):
    """How long a client that keeps asking waits for a block, or infinity if over `seconds`."""
    began = time.monotonic()
    has_come = happens(lambda: not node.is_running or node.fetch(root, None), seconds)
    return time.monotonic() - began if has_come else float("inf")


def cut_for(node, seconds):
    with node.network.links.cut([node]):
        time.sleep(seconds)


@pytest.mark.bug("M46")
def test_blocks_are_in_time_on_equal_links_at_two_thirds_load(network, trigger):
    net = capped(network, 10, 10, 2000, 10)
    time.sleep(12)

    def spread(slot):
        proposer, data = net.proposer(slot), block(1_700_000)
        net.wait_for_slot(slot)
        root = proposer.publish(slot, data, wait=None)
        return in_parallel(lambda it: wait_for(it, root, 60), set(net) - {proposer})

    first = net.slot() + 1
    waits = sum(in_parallel(spread, range(first, first + 18, 1 if trigger else 3)), [])
    assert sum(round(it, 1) > 2.2 for it in waits) <= len(waits) / 50, sorted(waits)[-10:]


@pytest.mark.bug("M24")
def test_a_follower_at_half_load_gets_a_block_of_a_short_cut(network, trigger):
    net, roots = capped(network, 8, 10, 500, 7, upstreams=[0, 1]), []
    time.sleep(3)
    publish_in_turns(net, 300_000, lambda root: roots.append((net.slot(), root)))
    time.sleep(8)
    away, first = net[8 if trigger else 7], net.slot() + 1
    cut_for(away, 4)
    assert wait_for(away, next(root for slot, root in roots if slot >= first), 40) < 13


@pytest.mark.bug("M34")
def test_a_followers_repairs_do_not_push_out_its_live_blocks(network, trigger):
    net, gets, is_asking = capped(network, 5, 30, 500, 3, [3, 4], follower_mbps=10), [], False
    time.sleep(3)

    def ask(root):
        if is_asking:
            gets.append(background(wait_for, net[5], root, 13))

    publish_in_turns(net, 400_000, ask)
    time.sleep(5)
    if trigger:
        cut_for(net[5], 20)
    time.sleep(5)
    is_asking = True
    time.sleep(60)
    is_asking = False
    waits = [it.result() for it in gets]
    require(len(waits) > 108, "too few blocks were published")
    assert max(waits) <= 12, waits


@pytest.mark.bug("M35")
def test_a_followers_backlog_comes_in_the_order_of_asking(network, trigger):
    """A block may take 12 s, and what 8% of the link needs for it and for all before it."""
    net, roots, gets = capped(network, 8, 10, 500, 7, upstreams=[0, 1]), [], []
    away = net[8 if trigger else 7]
    time.sleep(3)
    publish_in_turns(net, 300_000, roots.append)
    time.sleep(8)
    roots.clear()
    cut_for(away, 30)
    missed = list(roots)
    require(len(missed) > 50, "too few blocks were published")
    for root in missed:
        gets.append(background(wait_for, away, root, 60))
        time.sleep(0.02)
    waits = [min(it.result(), 60) for it in gets]
    assert not [place for place, it in enumerate(waits, 1) if it > 12 + place * 3], waits


@pytest.mark.open
@pytest.mark.bug("M45")
def test_a_follower_that_falls_behind_completes_most_of_what_it_receives(network, trigger):
    net, done = capped(network, 7, 5, 1000, 4, upstreams=[4, 5]), []
    follower = net[7]
    old = [[it.supply(data) for it in net[4:6]][0] for data in (block(500_000) for _ in range(30))]
    time.sleep(6)

    def get(root, size):
        if wait_for(follower, root, 60) < 60:
            done.append(size)

    def received():
        lines = (Path(follower.host.namespace).parents[1] / "net/dev").read_text().splitlines()
        return next(int(it.split(":")[1].split()[0]) for it in lines if "eth0:" in it)

    publish_in_turns(net, 350_000, lambda root: background(get, root, 350_000))
    time.sleep(8)
    for root in old if trigger else ():
        background(get, root, 500_000)
        time.sleep(0.02)
    time.sleep(8)
    done.clear()
    before = received()
    time.sleep(30)
    assert sum(done) > (received() - before) / 2


@pytest.mark.bug("M39")
def test_blocks_are_certified_in_time_after_spells_of_loss_beside_streams(network, trigger):
    net, waits = on_hosts(network, 5, "--slot-ms", 300, "--proposers-per-slot", 3).up(), []

    def propose(node, slot):
        data, began = block(1 + int(random.expovariate(1 / 10_000))), time.monotonic()
        if random.random() < 0.25:
            writer = node.open_stream(slot)
            for at in range(0, len(data), step := len(data) // 4 + 1):
                writer.write(data[at : at + step])
                time.sleep(random.random() * 0.15)
            writer.finish()
        elif (reply := node.offer(slot, data, wait="dispersed", timeout_ms=6000)).status in (
            200,
            504,
        ):
            waits.append((began, reply.seconds))

    def step():
        net.wait_for_slot(slot := net.slot() + 1)
        for node in net:
            background(propose, node, slot)

    in_a_loop(net, step, 0)
    time.sleep(3)
    for _ in range(10 if trigger else 0):
        with net.links.lose(55, [net[0]], one_way=True):
            time.sleep(4)
        if net[0].status()["up_mbps"] < 0.4:
            break
        time.sleep(2)
    healed = time.monotonic()
    time.sleep(28)
    assert not [began - healed for began, took in waits if began > healed + 3 and took > 5]


@pytest.mark.bug("W163")
def test_a_node_that_is_cut_off_in_mid_block_does_not_deny_what_it_confirmed(network, trigger):
    net = on_hosts(network, 4, "--slot-ms", 2000, "--schedule", 0)
    slow = net[3]
    slow.host.cap(down_mbps=2, queue_ms=100)
    net.up()
    time.sleep(3)
    for _ in range(3):
        data = block(1_500_000)
        publishing = background(net[0].publish, net.next_turn(net[0]), data)
        time.sleep(2.5)
        if trigger:
            net.links.cut([slow])
        root = publishing.result()
        time.sleep(7)
        chunks, said = slow.custody(root), slow.get(root)
        net.links.heal()
        assert slow.wait_ready().get(root, 20_000) == data
        if chunks:
            assert said not in DENIALS
            return
    require(False, "the node confirmed no chunk")


@pytest.mark.bug("W42")
def test_two_nodes_that_restart_together_deny_no_block_that_they_missed(network, trigger):
    """Only with a local guard does the proposer sign while half of its voters are down."""
    net = capped(network, 5, 20, 100, 1, guard="local")
    away = net[3 if trigger else 4 :]

    def come_back(node):
        node.start()
        readers = [background(ending, node, it.slot, 15_000) for it in blocks]
        assert not happens(lambda: node.header(blocks[-1].root).status == 404, 3, pause=0.002)
        assert "abandoned" not in [it.result() for it in readers]

    for _ in range(8 if trigger else 3):
        in_parallel(lambda it: it.kill(), away)
        blocks = [Certified(net[0], data=block(5000)) for _ in range(50)]
        time.sleep(3.5)
        in_parallel(come_back, away)


@pytest.mark.bug("W42")
def test_a_follower_whose_upstream_returns_denies_no_block_of_its_downtime(network, trigger):
    net = on_hosts(network, 4, "--slot-ms", 300, "--schedule", 0)
    follower = net.add_follower([net[1]])
    net.up(nodes=net.nodes)
    for _ in range(4 if trigger else 1):
        if trigger:
            net[1].kill()
        blocks, readers = [], []
        for _ in range(30):
            blocks.append(Certified(net[0], data=block(50_000)))
            readers.append(background(ending, follower, blocks[-1].slot, 25_000))
        if trigger:
            net[1].start()
        assert not happens(lambda: follower.header(blocks[10].root).status == 404, 6, pause=0.02)
        assert "abandoned" not in [it.result() for it in readers]


@pytest.mark.bug("C156")
def test_a_ready_follower_gives_past_headers_while_its_upstream_refills(network, trigger):
    net = on_hosts(network, 4, "--slot-ms", 1000, "--schedule", 0).up()
    upstream, follower = net[1], net.add_follower([net[1]]).start().wait_ready()
    root = [Certified(net[0], data=block(4_000_000)) for _ in range(5)][-1].root
    require(follower.fetch(root, 20_000))
    time.sleep(3)
    upstream.host.cap(down_mbps=3)
    for segment in upstream.disk.damage().glob("*.custody") if trigger else ():
        segment.unlink()
    time.sleep(4)
    for ask in (follower.header, follower.certificate):
        assert ask(root) or not follower.is_ready()
    upstream.host.cap(down_mbps=10_000)
    net.wait_ready([upstream, follower])
    assert follower.header(root)


@pytest.mark.bug("W56")
def test_custody_names_no_old_slot_for_a_supply_just_before_a_crash(network, trigger):
    net = on_hosts(network, 4, *ONE_PROPOSER, "--slot-ms", 1000).up()
    net.advance(5000)
    patiently(lambda: net[0].offer(5000, b"a block", wait="dispersed"))
    time.sleep(3)
    root = net[3].supply(block(50_000))
    if trigger:
        net[3].kill()
        net[3].start()
    time.sleep(1)
    listing = net[3].call(f"/v1/blocks/{root}/custody")
    assert not listing or listing["slot"] is None or listing["slot"] >= 5000, listing


@pytest.mark.bug("M23")
def test_a_restarted_validators_backlog_comes_in_the_order_of_asking(network, trigger):
    """Live blocks load its link to 65%. A missed block may take 12 s, and what 8% of the link needs
    for it and for all before it."""
    flags = (*told(100, 400), "--proposers-per-slot", 2, "--schedule", "1,2,3,4,5,6")
    net, link, luck = on_hosts(network, 7, *flags), 30 * 125_000, random.Random(1)
    for node, mbps in zip(net, (30, 150, 70, 100, 30, 50, 120), strict=True):
        node.host.cap(mbps, mbps, queue_ms=100)
    node, missed, gets = net.up()[0], [], []
    time.sleep(2)
    began = time.monotonic()

    def now():
        return time.monotonic() - began

    def fetch(root, slot):
        """How long the client waits, until the block comes, expires, or the run is over."""
        asked = now()
        happens(lambda: node.fetch(root), min(52, (slot + 100) * 0.4) - asked, pause=0.02)
        return now() - asked

    def publish(proposer, slot, size):
        if reply := proposer.offer(slot, block(size)):
            is_missed = now() > 8 and not restarting.done()
            missed.append((reply.root, slot, size)) if is_missed else fetch(reply.root, slot)

    def restart():
        time.sleep(8)
        node.kill()
        time.sleep(15 - now())
        node.start()
        for root, slot, size in missed:
            gets.append((size, background(fetch, root, slot)))
            time.sleep(0.02)

    restarting = background(restart)
    for slot in range(1, 130):
        time.sleep(max(0, slot * 0.4 - now()))
        in_parallel(lambda it: it.call(f"/v1/slots/{slot}", b""), net)
        total = int((0.65 if trigger or now() < 15 else 0.2) * link * 0.4)
        first = int(total * luck.uniform(0.1, 0.9))
        for nth, size in enumerate((first, total - first)):
            background(publish, net[1 + (2 * slot + nth) % 6], slot, size)
        if slot == 75:
            require(all(it.custody(root) for root, *_ in missed[:4] for it in net[1:4]))
    require(len(missed) > 20, "too few blocks were missed")
    queued = 0
    for size, get in gets:
        queued += size
        assert get.result() <= 12 + queued / (0.08 * link)
