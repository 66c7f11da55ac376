"""Nodes that hear nobody now go by their own clocks."""

import time

import pytest

from regressions.feed.test_outages import follow
from regressions.followers.archives import ARCHIVE
from regressions.signing.twins import start_spare
from regressions.steps import by_clock
from rig import Fault, block


def short(lines):
    return [
        (it.get("type"), it.get("slot"), it.get("first"), it.get("last"), it.get("late"))
        if isinstance(it, dict) and it.get("type") == "block"
        else it
        for it in lines
        if "idle" not in str(it)
    ]


@pytest.mark.parametrize("who", ["follower", "archive", "spare"])
def test_a_wrong_clock_while_unheard(network, trigger, who):
    net = network(4, *by_clock(100, 500), "--schedule", 0)
    node = None if who == "spare" else net.add_follower(net[:2])
    if who == "archive":
        node.flags += ARCHIVE
    net.up(nodes=net.nodes)
    node = node or start_spare(net[1])
    lines, slots = follow(node), {}

    def publish():
        slot = net.next_turn(net[0])
        slots[slot] = net[0].publish(slot, block(2000))
        return slot

    first = publish()
    with net.links.cut([node]):
        time.sleep(4)
        during = publish()
        node.clock.skew(3600 if trigger else 0)
        time.sleep(6)
        print(
            "RESULT get",
            node.fetch(slots[first], 300, slot=first).error,
            node.fetch(slots[during], 300, slot=during).error,
            node.slot_blocks(during).error,
        )
        node.clock.skew(0)
        time.sleep(2)
    if who == "spare":
        time.sleep(4)
        net[1].stop()
    node.wait_ready()
    publish(), publish()
    time.sleep(8)
    print("RESULT", who, list(slots), str(short(lines))[:1200])
    given = {it.get("slot") for it in lines if it.get("type") == "block"}
    assert set(slots) <= given


def test_an_archive_with_an_unread_inventory_keeps_new_blocks(network, trigger):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    archive = net.add_follower(net[:2])
    archive.flags += ARCHIVE
    net.up(nodes=net.nodes)
    archive.supply(block(2000))
    archive.stop()
    archive.disk.fail(Fault.READS, ".inventory", positioned_only=True)
    archive.start()
    time.sleep(3)
    roots = [net[0].publish(net.next_turn(net[0]), block(2000)) for _ in range(5)]
    time.sleep(16)
    print("RESULT", archive.readiness(), [archive.fetch(it, 300).error for it in roots])
    archive.kill()
    archive.disk.mend()
    archive.start().wait_ready()
    assert all(archive.get(it) for it in roots)


def test_a_leap_and_the_last_release(network, trigger, release):
    net = network(4, "--told-slots", "--schedule", 0, "--retained-slots", 100).start()
    net.advance(4)
    net.wait_ready()[0].publish(4, block())
    time.sleep(3)
    net.advance(far := 50_000 if trigger else 500)
    net.wait_ready()[0].publish(far, block())
    time.sleep(4)
    net[1].stop()
    net[1].start(build=release)
    time.sleep(3)
    print(
        "RESULT",
        net[1].status()["slot"],
        net[1].readiness(),
        net[1].log()[-700:].replace("\n", " | "),
    )
    net[1].advance(far)
    net[1].wait_ready()
