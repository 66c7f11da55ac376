"""What an archive says of the blocks that its feed's log names and its disk lacks."""

import os
import time

import pytest

from bugs.denials.test_repeated_bytes import answers, denials
from regressions.followers.archives import ARCHIVE
from regressions.steps import by_clock
from rig import block, until


def test_a_lost_block_that_is_supplied_again_leaves_its_slot_undenied(network, trigger):
    """The operator has the bytes elsewhere. In the control they are not supplied."""
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    blocks, content = {}, {}
    for _ in range(20):
        slot = net.next_turn(net[0])
        content[slot] = block(2000)
        blocks[slot] = net[0].publish(slot, content[slot])
    until(lambda: not any(node.disk.segments() for node in net), 60, "validators keep the blocks")
    archive.stop()
    name, length = max(archive.disk.segments().items(), key=lambda it: it[1])
    os.truncate(archive.disk.damage() / name, length * 3 // 4)
    archive.start().wait_ready()
    for slot, root in blocks.items():
        if trigger and not archive.fetch(root, 50):
            archive.supply(content[slot])
    time.sleep(3)
    print("SAID", dict(said := answers(archive, blocks)))
    assert not denials(said)


@pytest.mark.parametrize("end", ["stop", "kill"])
@pytest.mark.parametrize("before", [None, 150])
def test_a_raised_term_calls_no_deleted_block_unreadable(network, before, end):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ["--keep-slots", before] if before else []
    net.up(nodes=net.nodes)
    blocks, ends_at = {}, time.time() + 25
    while time.time() < ends_at:
        slot = net.next_turn(net[0])
        if reply := net[0].offer(slot, block(2000)):
            blocks[slot] = reply.root
    getattr(archive, end)()
    archive.flags = list(ARCHIVE)
    archive.start().wait_ready()
    time.sleep(4)
    said = answers(archive, dict(list(blocks.items())[:160:2]))
    print("SAID", before, end, dict(said))
    assert not [it for it in said if it[1] in ("unreadable", "empty")]
