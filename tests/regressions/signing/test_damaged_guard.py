"""A key signs one block for a slot also if its guard is damaged, or its clock leaps.

Where a guard is damaged, the second guard file is lost too, since it would refuse by itself.
A node is told its slot before it is cut off, or it would not sign the first block.
"""

import os
import shutil
import time

import pytest

from regressions.steps import fail_store
from rig import Fault, block, happens, require


def zero_guard(node, pages):
    node.disk.wipe_beside_key()
    with open(node.disk.path / "guard", "r+b") as guard:
        for page in pages:
            os.pwrite(guard.fileno(), bytes(4096), page * 4096)


@pytest.mark.bug("S10")
def test_a_lost_guard_remembers_the_roots_that_it_reads_late(network, trigger):
    """A cut-off validator, whose disk has no room for blocks, signs slot 40. Its guard loses its
    reservations. The page of roots is intact, but does not read for two seconds. The chain replays
    from slot 10. In the control the page reads at once."""
    net = network(4, "--told-slots", "--schedule", 0).start()
    node = net[0]
    net.advance(5)
    net.wait_ready(seconds=40)
    node.publish(5, block(100_000))
    net.advance(10)
    time.sleep(4)
    node.advance(40)
    time.sleep(2)
    with net.links.cut([node]):
        fail_store(node, Fault.FULL)
        node.publish(40, block(60_000), wait=None)
        node.kill()
        zero_guard(node, (0, 1, 3, 4))

    fail_store(node, Fault.READS if trigger else 0, "guard", page=2)
    node.start()
    time.sleep(2)
    node.disk.mend()
    time.sleep(3)
    net.advance(10)
    happens(node.is_ready, 15)
    node.offer(10, block(1000))
    net.advance(40)
    assert not node.offer(40, block(60_000))


@pytest.mark.bug("S8")
def test_a_streamed_round_is_not_signed_again_after_the_guard_is_lost(network, trigger):
    """A cut-off validator, whose disk has no room for blocks, streams round 12. Its guard is
    damaged, and its chain goes through the rounds again. The control publishes a whole block."""
    net = network(4, "--rounds-per-height", 100).start()
    node = net[0]
    net.advance(100)
    net.wait_ready().advance(100, proposer=net[1])
    net[1].publish(100, block(100_000))
    net.advance(200)
    time.sleep(4)
    node.advance(212, proposer=node)
    time.sleep(2)
    with net.links.cut([node]):
        # The guard and `rounds` are overwritten in place, so they still work on a full disk.
        node.disk.limit_files(size=32_768)
        if trigger:
            writer = node.open_stream(212)
            for _ in range(3):
                writer.write(block())
                time.sleep(0.3)
        first = writer.finish() if trigger else node.offer(212, block(60_000))
        require(first, "the first block is not signed")
        node.kill()
        zero_guard(node, range(5))

    node.start()
    net.advance(200, proposer=node)
    node.wait_ready().offer(200, block(1000))
    net.advance(212, proposer=node)
    assert not node.offer(212, block(60_000))


@pytest.mark.bug("S8")
def test_a_stream_is_not_signed_over_another_keys_directory(network, trigger):
    """The directory is replaced while the stream is open. The control publishes a whole block."""
    net = network(4, "--told-slots", "--schedule", 0).start()
    node = net[0]
    net.advance(1)
    net.wait_ready()
    node.publish(1, block(1000))
    net.advance(2)
    writer = trigger and node.open_stream(2).write(block(100_000))
    time.sleep(1)
    shutil.copytree(net[1].disk.path, node.home / "other")
    node.disk.damage("replaced").rename(node.home / "old")
    (node.home / "other").rename(node.disk.path)
    time.sleep(2)
    assert not (writer.finish() if trigger else node.offer(2, block(100_000)))
    time.sleep(1)
    assert not net[1].slot_blocks(2).json.get("blocks")


@pytest.mark.bug("S9")
def test_a_clock_that_leaps_and_returns_frees_no_streamed_slot(network, trigger):
    """The clock is a minute ahead for a second, which ends a stream that a peer has begun to read.
    In the control the writer only hangs up."""
    net = network(4, "--schedule", 0).up()
    node, slot = net[0], net.slot() + 1
    net.wait_for_slot(slot, offset=0.1)
    reader = net[1].follow_stream(slot, timeout_ms=15_000)
    first = node.open_stream(slot, wait="dispersed").write(block(100_000))
    require(happens(lambda: reader.body, 3), "no slice came")
    node.clock.skew(60 if trigger else 0)
    time.sleep(1)
    node.clock.skew(0)
    first.abandon()
    time.sleep(1)
    second = node.open_stream(slot, wait="dispersed").write(block(100_000))
    time.sleep(0.5)
    assert not second.finish()
