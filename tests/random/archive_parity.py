"""Each block of an archive survives one damaged page, however it came."""

import os
import random
import time

import pytest

from regressions.followers.archives import ARCHIVE
from regressions.steps import by_clock
from rig import block, until

SIZES = (1, 2000, 9000, 20_000, 65_536, 70_000, 200_000, 1_000_000)


@pytest.mark.loss
@pytest.mark.parametrize("came", ["live", "late"])
def test_an_archive_mends_any_one_page(network, came):
    net = network(4, *by_clock(100, 150), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    if came == "late":
        archive.stop()
    blocks = {}
    for size in SIZES * 2:
        data, slot = block(size), net.next_turn(net[0])
        if reply := net[0].offer(slot, data, wait="dispersed"):
            blocks[reply.root] = data, slot, reply["k"]
    if came == "late":
        archive.start().wait_ready()
    until(lambda: all(archive.custody(it) for it in blocks), 20, "the archive lacks a block")
    until(lambda: not any(n.custody(it) for n in net for it in blocks), 60, "validators keep them")
    print([(len(data), k, archive.custody(root)) for root, (data, _, k) in blocks.items()])
    [node.stop() for node in net]
    archive.stop()
    backup, lost = archive.disk.back_up(), []
    print(archive.disk.segments())
    pages = [
        (name, at) for name, end in archive.disk.segments().items() for at in range(0, end, 4096)
    ]
    end = time.monotonic() + 50
    for name, at in pages[:12] + random.sample(pages[12:130], 100):
        if time.monotonic() > end:
            break
        archive.disk.restore(backup, in_place=True)
        with open(archive.disk.damage(pages=1) / name, "r+b") as file:
            os.pwrite(file.fileno(), bytes(4096), at)
        archive.start()
        for root, (data, _, _) in blocks.items():
            if (got := archive.get(root, 1500)) != data:
                lost.append((name, at, len(data), got, archive.custody(root)))
        print(at // 4096, end=" ")
        archive.kill()
    assert not lost, lost
