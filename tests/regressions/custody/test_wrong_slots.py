"""No replay, false slot or lagging chain shortens custody."""

import time

import pytest

from regressions.steps import told, walk
from rig import Node, block, happens, in_parallel, require, until


@pytest.mark.bug("L36")
def test_a_false_jump_past_a_sets_last_slot_deletes_no_block(network, trigger):
    """In slot 405, with 400 retained, every node is told slot 1,000,000. Three seconds later all
    are restarted in the right slot. In the control the set names no last slot."""
    flags = ("--told-slots", "--schedule", "0,1,2,3", "--retained-slots", 400)
    net, roots = network(4, *flags, last_slot=500 if trigger else None).up(), {}
    for slot in range(1, 406):
        net.advance(slot)
        roots[slot] = net[slot % 4].publish(slot, block(2000))

    def lost():
        return [it for it in range(5, 406) if all(node.custody(roots[it]) == 0 for node in net)]

    until(lambda: not lost(), 10, "a block was never confirmed")
    for node in net:
        node.call("/v1/slots/1000000", b"")
    time.sleep(3)
    in_parallel(Node.stop, net)
    net.start().advance(405)
    net.wait_ready()
    assert not lost()


@pytest.mark.bug("L24")
@pytest.mark.parametrize(
    ("count", "is_default"),
    [
        pytest.param(4, False, id="four", marks=pytest.mark.seconds(110)),
        pytest.param(1, False, id="alone", marks=pytest.mark.seconds(100)),
        pytest.param(4, True, id="default_retention", marks=pytest.mark.seconds(660)),
    ],
)
def test_a_replay_that_reads_its_blocks_deletes_no_supply(network, trigger, count, is_default):
    """A block is supplied in slot 450, and is owed until slot 550. The nodes restart, and the chain
    replays from slot 1 and gets each block. It then goes on slowly, for a retention of running
    time. In the control the replay gets no block."""
    flags, retention_s = (["--told-slots"], 612) if is_default else (told(100, slot_ms=700), 73)
    net, roots = network(count, *flags, schedule=list(range(count))).up(), {}
    for slot in range(1, 451):
        net.advance(slot)
        data = block(500)
        roots[slot] = net[slot % count].publish(slot, data, wait="dispersed" if count > 1 else None)
        if not is_default:
            in_parallel(lambda node: node.supply(data), net)
    root = net[0].supply(block(100_000))
    time.sleep(3)

    in_parallel(Node.stop, net)
    net.start()
    for slot in range(1, 451):
        net.advance(slot)
        if trigger:
            in_parallel(lambda node: node.get(roots[slot], 300), net)
        time.sleep(0.02)
    net.wait_ready()
    for slot in range(451, 471):
        time.sleep((retention_s + 4) / 20)
        net.advance(slot)
        if net[0].chunk(root).status == 404:
            break
    assert in_parallel(lambda node: node.fetch(root, 5000), net)[0]


@pytest.mark.bug("L67")
def test_a_supply_counts_from_the_slot_that_it_names(network, trigger):
    """The chain is in slot 51, and has told its nodes only slot 1. In the control they are told
    slot 51 before the supply."""
    net, untold = network(4, *told(100, slot_ms=50)).up(), 2 if trigger else 52
    walk(net, range(1, untold))
    root = net[0].supply(block(50_000), slot=51)
    time.sleep(3)
    walk(net, range(untold, 151))
    assert net[0].custody(root) != 0


@pytest.mark.bug("L20")
def test_a_liars_old_header_does_not_have_a_fresh_block_deleted(network, trigger, liar):
    """Validator 0 has missed the name of slot 110's proposer, and fetches that block by its root.
    A liar has signed the same root for its own slot 8. In the control the liar sends nothing."""
    net = network(4, *told(100, slot_ms=1000), "--told-proposers")
    node, honest = net[0], net[:3]
    node.flags = ["--max-down-mbps", 10]
    net.start(nodes=honest)
    lying = liar([net[3]], 90)
    lying.tell("slot", 110)

    def begin(slot, proposer, unnamed=()):
        for it in honest:
            if it not in unnamed:
                require(it.call(f"/v1/slots/{slot}/proposer", {"key": net[proposer].key}))
            it.advance(slot)

    for slot in range(110):
        begin(slot, 3 if slot == 8 else slot % 3)
        time.sleep(0.05)
    net.wait_ready(honest, seconds=30)
    time.sleep(3)
    begin(110, 1, unnamed=[node])
    root = net[1].publish(110, block(3_000_000), wait=None)
    time.sleep(7)
    if trigger:
        lying.tell("header", root, 8, 0)
    require(happens(lambda: node.fetch(root, 3000), 30, pause=0), "the block did not come")
    time.sleep(2)
    for slot in range(111, 114):
        begin(slot, slot % 3)
        time.sleep(1)
    node.chunk(root)
    assert node.fetch(root).status != 404
