"""A chain that repeats one block's bytes, as an idle one does."""

import os
import time
from collections import Counter

import pytest

from regressions.followers.archives import ARCHIVE
from regressions.steps import DENIALS, by_clock
from rig import block, happens, until


def answers(node, blocks):
    """Counts what each route says about these slots' blocks."""
    said = Counter()
    for slot, root in blocks.items():
        listed = node.slot_blocks(slot, timeout_ms=50)
        said["list", listed.error or ("ok" if listed["blocks"] else "empty")] += 1
        said["get", node.fetch(root, 50, slot=slot).error or "ok"] += 1
        said["header", node.header(root, slot=slot).error or "ok"] += 1
    return said


def denials(said):
    return {it: count for it, count in said.items() if it[1] in (*DENIALS, "empty")}


@pytest.mark.parametrize("harm", ["pages", "deleted", "deleted running", "cut"])
@pytest.mark.parametrize("content", ["repeated", "distinct"])
def test_an_archive_denies_no_slot_that_its_feed_names(network, trigger, content, harm):
    net, idle = network(4, *by_clock(100, 100), "--schedule", 0), block(2000)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    blocks = {}
    for _ in range(20):
        slot = net.next_turn(net[0])
        blocks[slot] = net[0].publish(slot, idle if content == "repeated" else block(2000))
    until(lambda: not any(node.disk.segments() for node in net), 60, "validators keep the blocks")
    if harm != "deleted running":
        archive.stop()
    name, length = max(archive.disk.segments().items(), key=lambda it: it[1])
    path = archive.disk.damage() / name
    if trigger and harm == "pages":
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes(4096 * 8), length * 3 // 4 // 4096 * 4096)
    elif trigger and harm == "cut":
        os.truncate(path, length * 3 // 4)
    elif trigger:
        path.unlink()
    found = {}
    for _ in range(2):
        if not archive.is_running:
            archive.start()
        time.sleep(4)
        is_ready = happens(archive.is_ready, 15)
        said = answers(archive, blocks)
        print("SAID", content, harm, length, is_ready, dict(said), archive.get("ab" * 32, 200))
        found |= denials(said)
        archive.stop()
    assert not found
