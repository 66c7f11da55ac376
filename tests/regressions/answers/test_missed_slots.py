"""A node that was away, or has a new disk, learns the blocks that it has missed."""

import time

import pytest

from regressions.answers.asking import Certified, ending
from regressions.chains import (
    ONE_PROPOSER,
    denials,
    drain_and_replace,
    entry,
    header_slot,
    listed,
    name_proposer,
    paced,
    settled,
)
from regressions.steps import (
    DENIALS,
    by_clock,
    change_roster,
    in_a_loop,
    patiently,
    replace_disk,
    restart,
    told,
    walk,
)
from rig import block, happens, in_parallel, require, until
from rig.delay import delay_links

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(45)]
NAMED = ("--told-slots", "--told-proposers")
EVERYBODY = ("--proposers-per-slot", "all")


def hurry(net, slots, named=False, wait="dispersed"):
    """Node 0 publishes in each slot, as fast as it can. Returns the roots."""
    roots = {}
    for slot in slots:
        net.advance(slot, proposer=net[0] if named else None)
        data = block(1000)
        roots[slot] = patiently(lambda: net[0].offer(slot, data, wait=wait)).root
    return roots


def assert_not_empty(node, slot, root, proposer):
    """The node says neither that the slot lacks this block, nor that it was abandoned."""
    roots = listed(node, slot)
    assert isinstance(roots, str) or root in roots, roots
    end = node.read_stream(slot, timeout_ms=1500, proposer=proposer.key)
    assert (end.error or end["verdict"]) != "abandoned"


@pytest.mark.bug("W89")
def test_a_restarted_sole_validator_calls_no_expired_slot_empty(network, trigger):
    net = network(1, *paced(100, 100)).up()
    root = hurry(net, range(1, 200), wait=None)[20]
    time.sleep(16)
    require(listed(net[0], 20) == "expired", "the slot has not expired")
    net[0].restart().wait_ready()
    if not trigger:
        net.advance(199)
    time.sleep(6)
    assert_not_empty(net[0], 20, root, net[0])


@pytest.mark.bug("W88")
def test_a_node_that_had_one_of_an_expired_slots_blocks_does_not_deny_the_other(network, trigger):
    net = network(4, *EVERYBODY, *by_clock(100, 300)).up()
    time.sleep(5)
    first = Certified(net[0], slot := net.slot() + 3)
    until(lambda: net[3].custody(first.root), 5, "node 3 lacks the first block")
    if trigger:
        net[3].kill()
    second = Certified(net[1], slot)
    until(lambda: trigger or net[3].custody(second.root), 5, "node 3 lacks the second block")
    net[3].kill()
    time.sleep(40)
    net[3].start().wait_ready()
    time.sleep(2)
    assert_not_empty(net[3], slot, second.root, net[1])


@pytest.mark.bug("W101")
def test_a_node_that_was_away_before_a_raised_retention_calls_no_slot_empty(network, trigger):
    net = network(4, *paced(100, 100)).up()
    hurry(net, range(1, 10))
    if trigger:
        net[3].stop()
    root = hurry(net, range(10, 200))[20]
    time.sleep(16)
    restart(net, net[:], retained=1000)
    net.advance(199)
    net.wait_ready()
    time.sleep(5)
    assert_not_empty(net[3], 20, root, net[0])


@pytest.mark.bug("W99")
@pytest.mark.parametrize(
    ("flags", "last"), [(ONE_PROPOSER, 129), (NAMED, 14)], ids=["fast", "named"]
)
def test_a_node_behind_nat_lists_the_blocks_of_its_downtime(network, trigger, flags, last):
    net, named = network(8, *flags, stakes=[7, 7, 7, 7, 23, 23, 22, 4]), flags == NAMED
    net.hide(net[4:] if trigger else [])
    hurry(net.up(), [1, 2], named)
    net[7].kill()
    root = hurry(net, range(3, last + 1), named)[5]
    net[7].start().advance(last, net[0] if named else None)
    net[7].wait_ready()
    assert happens(lambda: listed(net[7], 5) == [root], 45)


@pytest.mark.bug("W98")
def test_a_rich_validator_on_a_new_disk_denies_no_header_that_its_peers_list(network, trigger):
    net = network(4, *NAMED, stakes=[10, 10, 10, 70]).up()
    root = hurry(net, range(1, 15), named=True)[3]
    if trigger:
        net[2].kill()
    net[3].kill()
    net[3].disk.wipe()
    net[3].start().advance(14, net[0])
    net[3].wait_ready()
    time.sleep(10)
    assert not denials(net[3], 3, root)


@pytest.mark.bug("W34")
def test_a_restarted_node_lists_all_blocks_of_slots_with_several_proposers(network, trigger):
    net, roots = network(4, *EVERYBODY, *NAMED, "--slot-ms", 200).up(), {}
    for slot in range(1, 13):
        if trigger and slot in (5, 10):
            net[3].kill() if slot == 5 else net[3].start()
        for proposer in net[:3]:
            net.advance(slot, proposer=proposer)
        roots[slot] = in_parallel(lambda it: it.publish(slot, block(2000)), net[:3])
        time.sleep(0.2)
    net[3].wait_ready()
    time.sleep(15)
    for slot in range(5, 10):
        said, root = net[3].slot_blocks(slot), roots[slot][0]
        assert said.status in (429, 503) or set(listed(net[3], slot)) >= set(roots[slot]), said
        assert net[3].header(root).status != 404
        assert net[3].certificate(root, slot=slot, timeout_ms=1000).status != 404


@pytest.mark.bug("W34")
@pytest.mark.parametrize("fault", ["misses_six_slots", "has_a_new_disk"])
def test_a_node_denies_no_named_block_that_it_holds(network, trigger, fault):
    net, roots = network(4, *NAMED, "--slot-ms", 1000).up(), {}
    for slot in range(1, 10):
        if slot == 4 and trigger and fault == "misses_six_slots":
            net[3].stop()
        net.advance(slot, proposer=net[slot % 3])
        roots[slot] = net[slot % 3].publish(slot, block(200_000))
        time.sleep(0.3)
    drain_and_replace(net[3], 10) if trigger and fault == "has_a_new_disk" else net[3].restart()
    net.advance(10, proposer=net[1])
    require(net[3].swell("status", "--wait-ready", 60).returncode == 0, "it is not ready")
    net[1].publish(10, block(200_000))
    time.sleep(13)
    for slot in (4, 5, 6):
        require(net[3].fetch(roots[slot], 12_000))
        assert not denials(net[3], slot, roots[slot])
        assert net[3].certificate(roots[slot], timeout_ms=3000).status != 404


@pytest.mark.bug("W34")
def test_a_reader_does_not_abandon_the_stream_of_a_missed_round(network, trigger):
    net = network(4, "--rounds-per-height", 100).start()
    net.advance(100)
    net.wait_ready()
    if trigger:
        net[3].kill()
    net.advance(200, proposer=net[0])
    writer = net[0].open_stream(200, wait="dispersed")
    for _ in range(3):
        writer.write(block(100_000))
        time.sleep(0.2)
    root = require(writer.finish()).root
    if trigger:
        net[3].start()
    for slot in (300, 400, 500):
        net.advance(slot, proposer=net[1])
        net[1].publish(slot, block(1000))
    net[3].wait_ready()
    time.sleep(10)
    net[3].get(root, 12_000)
    for proposer in (None, net[0].key):
        end = net[3].read_stream(200, timeout_ms=5000, proposer=proposer)
        assert (end.error or end["verdict"]) not in ("abandoned", "expired")


@pytest.mark.bug("C37")
def test_a_restarted_node_ends_reading_lists_on_a_busy_chain(network, trigger):
    net = network(4, "--slot-ms", 50, *EVERYBODY)
    delay_links(net, 0.15)
    for node in net:
        node.flags = ["--max-up-mbps", 20, "--max-down-mbps", 20]
    skipped, last = net.up().slot() + 40, {}

    def propose(node):
        slot = net.slot()
        if last.get(node) != slot and (node, slot) != (net[0], skipped):
            node.offer(slot, block(200))
        last[node] = slot

    for node in net:
        in_a_loop(net, lambda node=node: propose(node), 0.01)
    time.sleep(8)
    if trigger:
        net[3].kill()
        net[3].start()
    assert happens(lambda: net[3].slot_blocks(skipped) and net[3].is_ready(), 80, pause=1)


@pytest.mark.bug("C80")
def test_a_header_over_the_limit_does_not_withhold_its_slots_list(network, trigger):
    net = network(4, "--told-slots", *EVERYBODY, "--max-block-bytes", 1_000_000)
    raised = net.roster.copy(net.folder / "raised.toml")
    raised.set(max_block_bytes=2_000_000)
    net[3].flags = ["--roster", raised.path]
    net.up().advance(1)
    for node in net[:3]:
        node.publish(1, block(1000))
    net[3].publish(1, block(1_100_000 if trigger else 900_000), wait=None)
    for _ in range(6):
        time.sleep(10)
        lists = [it.slot_blocks(1) for it in net[:3]]
    assert all(lists), lists


@pytest.mark.bug("W125")
@pytest.mark.parametrize("role", ["follower", "validator"])
def test_a_node_whose_roster_lacks_a_retained_set_denies_none_of_its_blocks(network, trigger, role):
    net = network(5, *told(2000), "--schedule", 4).up("--other-followers", 1)
    walk(net, range(1, 11))
    root, supplied = net[4].publish(10, block(50_000)), net[4].supply(block(50_000))
    change_roster(net, "--remove", net[4].key, "--schedule", 0, "--at-slot", 50)
    walk(net, range(11, 70))
    if trigger:
        net.roster.set(epoch=net.roster["epoch"][1:])
    node = net[1] if role == "validator" else net.add_follower(net[:2])
    replace_disk(node) if role == "validator" else node.start()
    walk(net, range(70, 130))
    settled(node, lacks_set=trigger) if role == "follower" else node.wait_ready()
    assert not denials(node, 10, root)
    assert "missing" not in (ending(node, 10, 2000), node.get(supplied, 13_000))


def join(net, first_slot):
    joiner = net.add_validator()
    change_roster(net, "--add", entry(joiner), "--at-slot", first_slot)
    return joiner.start()


@pytest.mark.bug("W109")
def test_a_fast_chains_joiner_calls_no_young_block_expired(network, trigger):
    net, start = network(4, *ONE_PROPOSER).up(), 154 if trigger else 14
    walk(net, range(1, 5), pause=0.05)
    root = net[0].publish(4, block(50_000))
    walk(net, range(5, start), pause=0.05)
    joiner = join(net, 200)
    walk(net, range(start, 300), pause=0.05)
    said = [listed(joiner.wait_ready(), 4), ending(joiner, 4, 2000), header_slot(joiner, root)]
    said.append(joiner.certificate(root, timeout_ms=5000).error)
    assert not [it for it in said if it in (*DENIALS, "abandoned", [])], said


@pytest.mark.bug("W129")
def test_a_restarted_joiner_denies_no_block_of_a_live_slot(network, trigger):
    net = network(4, *NAMED, "--slot-ms", 200).up()
    joiner = join(net, 10)
    walk(net, range(1, 10))
    name_proposer(net.running, 9, net[0])
    root = net[0].publish(9, block(200_000))
    walk(net, [10], pause=4)
    require(header_slot(joiner, root) == 9, "the joiner never had the header")
    if trigger:
        joiner.restart()
    net.advance(10, proposer=net[0])
    joiner.wait_ready()
    time.sleep(8)
    assert not denials(joiner, 9, root)


@pytest.mark.bug("W115")
@pytest.mark.parametrize("slots", [["--told-slots"], []], ids=["told", "by_the_clock"])
def test_a_joiner_learns_the_old_sets_last_blocks_as_its_epoch_begins(network, trigger, slots):
    """It may lack them for a moment, and must then say `unheard`."""
    net = network(4, *slots, "--slot-ms", 400, "--schedule", 0).up()
    for planned in range(30, 130, 25):
        first = max(planned, net.slot() + 20) if net.genesis else planned
        joiner, asked_in = join(net, first), first if trigger else first - 1
        walk(net, range(first - 23, asked_in - 4), pause=0 if net.genesis else None)
        joiner.wait_ready()
        last = range(asked_in - 4, asked_in)
        blocks = [net.reach(it) or Certified(net[0], it, block(200_000)) for it in last]
        net.reach(asked_in)
        in_parallel(lambda it: it.check(joiner), blocks)
        for it in blocks:
            it.assert_known([joiner])


@pytest.mark.bug("W90")
def test_a_lying_upstream_gives_a_followers_reader_no_other_block(network, liar, trigger):
    """While the honest upstream is down, the liar lists slot 9's root for slot 5."""
    net, blocks = network(4, *NAMED, "--slot-ms", 1000), {}
    # A slot's first header is that of the lowest key.
    crook, proposer, upstream, other = sorted(net, key=lambda it: it.key)
    follower, honest = net.add_follower([upstream, crook]), [proposer, upstream, other]
    net.start(nodes=honest)
    lying = liar([crook], 175)
    lying.tell("slot", 0)
    lying.tell("lists_to", "follower")
    net.wait_ready(honest)
    for slot in range(1, 15):
        net.advance(slot, proposer=proposer)
        blocks[slot] = Certified(proposer, slot, block(1000))
    lying.tell("slot", 14)
    follower.start().advance(14)
    follower.wait_ready()
    lying.tell("list", blocks[9].root, 5, 1)
    if trigger:
        upstream.kill()
    time.sleep(60)
    if trigger:
        upstream.start().advance(14)
        upstream.wait_ready()
    time.sleep(10)
    assert blocks[9].data not in follower.read_stream(5, timeout_ms=3000).body
    assert crook.key not in [
        it["proposer"] for it in follower.slot_blocks(5).json.get("blocks", [])
    ]
