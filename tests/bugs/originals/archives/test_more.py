import time

import pytest

from regressions.feed.test_outages import follow, has_line
from regressions.followers.archives import ARCHIVE, archived_block
from regressions.steps import DENIALS, by_clock, in_a_loop, on_hosts
from rig import block


@pytest.mark.parametrize("how", ["wipe", "segments"])
def test_archive_emptied_while_running(network, trigger, how):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    follow(archive)
    roots = [archive.supply(block(2000)), archived_block(net, archive, 2000)[0]]
    time.sleep(3)
    if how == "wipe" and trigger:
        archive.disk.wipe()
    elif trigger:
        for path in archive.disk.damage().glob("*.custody"):
            path.unlink()
    for _ in range(8):
        net[0].publish(net.next_turn(net[0]), block(2000))
        time.sleep(1)
    print("running", [archive.fetch(root, 200).error for root in roots], archive.readiness())
    archive.stop()
    print(sorted(it.name for it in archive.disk.path.iterdir()))
    archive.start().wait_ready()
    said = [archive.fetch(root, 200).error for root in roots]
    print("restarted", said)
    assert not [it for it in said if it in DENIALS]


@pytest.mark.parametrize("how", ["stop", "kill", "release"])
def test_term_is_raised(network, how, release):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ["--trust-upstreams", "--keep-slots", 150]
    net.up(nodes=net.nodes)
    blocks = {}
    for i in range(130):
        slot = net.next_turn(net[0])
        blocks[slot] = net[0].publish(slot, block(2000))
        time.sleep(0.1)
        if i == 60 and how == "release":
            archive.restart(build=release)
    archive.kill() if how == "kill" else archive.stop()
    archive.flags[-1] = 100000
    archive.start(build=net.build).wait_ready()
    time.sleep(3)
    said = {
        s: (archive.fetch(r, 50, slot=s).error, archive.slot_blocks(s).error)
        for s, r in blocks.items()
    }
    bad = [s for s, it in said.items() if "unreadable" in it]
    print(how, "unreadable", bad, set(said.values()))
    assert not bad


@pytest.mark.parametrize("reader", [True, False])
def test_archive_returns_at_the_edge(network, reader):
    net = on_hosts(network, 4, *by_clock(250, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags = list(net[0].flags) + ARCHIVE
    net.up(nodes=net.nodes)
    lines = follow(archive) if reader else []
    blocks = {}

    def step():
        slot = net.next_turn(net[0])
        if reply := net[0].offer(slot, block(60_000), wait="dispersed"):
            blocks[slot] = reply.root

    in_a_loop(net, step, 0.12)
    time.sleep(2)
    archive.stop()
    archive.host.cap(8, 8, queue_ms=100)
    time.sleep(27)
    back = net.slot()
    archive.start()
    began = time.monotonic()
    archive.wait_ready(90)
    took = time.monotonic() - began
    time.sleep(max(0, 30 - took))
    owed = [s for s in list(blocks) if back - 250 <= s < net.slot() - 30]
    lacks = [s - back + 250 for s in owed if not archive.custody(blocks[s])]
    print(
        f"reader {reader} ready {took:.1f}; of {len(owed)} lacks {len(lacks)} {lacks}; silent",
        [s for s in owed if reader and not has_line(lines, s)],
    )
