"""From its `oldest_slot` on, a feed has a line for each block: the block, a gap or an outage."""

import contextlib
import http.client
import json
import threading
import time

import pytest

from regressions.feed.test_feed import feed
from regressions.steps import flip_bit, in_a_loop
from rig import background, block, happens, require, until

SHORT = ("--slot-ms", 100, "--schedule", 0, "--retained-slots", 100)


def follow(node):
    """Reads the feed as the manual says, and resumes by cursor. Returns the growing lines."""
    lines, has_ended = [], threading.Event()

    def read_once():
        after = next((it["cursor"] for it in reversed(lines) if "cursor" in it), None)
        target = node.target("/v1/blocks", {"follow": 1, "bytes": "none", "after": after})
        with contextlib.closing(node.connect(20)) as connection:
            connection.request("GET", target, None, node.authorization)
            response = connection.getresponse()
            if response.status != 200:
                return lines.append({"type": "error", **json.loads(response.read())})
            while not has_ended.is_set() and (text := response.readline()).endswith(b"\n"):
                lines.append(json.loads(text))

    def read():
        while not has_ended.wait(0.1):
            with contextlib.suppress(OSError, http.client.HTTPException):
                read_once()

    node.sandbox.callback(has_ended.set)
    background(read)
    until(lambda: lines, 10, "the feed does not start")
    return lines


def certify(net, count):
    """Has so many blocks certified. Returns their slots."""
    slots = []
    for _ in range(count):
        slots.append(net.next_turn(net[0]))
        net[0].publish(slots[-1], block(2000))
    return slots


def has_line(lines, slot):
    outages = [(it["first_slot"], it["last_slot"]) for it in lines if it["type"] == "outage"]
    return any(it.get("slot") == slot for it in lines) or any(a <= slot <= b for a, b in outages)


def is_refused(lines):
    return any(it.get("error", "").startswith("cursor_") for it in lines)


def silent_holes(lines, slots):
    """Those of these slots of which the feed should speak, and does not."""
    lines = list(lines)
    if is_refused(lines):
        print("the cursor was refused, so the reader has been told")
        return []
    holes = [it for it in slots if it >= lines[0]["oldest_slot"] and not has_line(lines, it)]
    outages = [(it["first_slot"], it["last_slot"]) for it in lines if it["type"] == "outage"]
    print(f"oldest_slot {lines[0]['oldest_slot']}, outages {outages}, {len(holes)} silent holes")
    return holes


def wait_until_deleted(net, slot, nodes):
    def is_gone():
        return all(feed(node)[0]["oldest_slot"] > slot for node in nodes)

    until(is_gone, 40, "the validators keep the block", pause=0.3)


@pytest.mark.bug("W230")
@pytest.mark.seconds(40)
@pytest.mark.parametrize("role", ["follower", "validator"])
def test_a_raised_retention_hides_no_slot_that_expired_during_a_stop(network, trigger, role):
    """The reader keeps its cursor throughout. No disk is damaged, and no process is killed."""
    net = network(4, *SHORT)
    node = net.add_follower(net[1:3]) if role == "follower" else net[3]
    others = [it for it in net if it is not node]
    net.up(nodes=net.nodes)
    lines = follow(node)
    (first,) = certify(net, 1)
    until(lambda: has_line(lines, first), 10, "the node lacks the first block")
    node.stop()
    missed = certify(net, 5)
    wait_until_deleted(net, missed[-1], others)
    if trigger:
        net.roster.set(retained_slots=1000)
    [it.stop() for it in others]
    net.up(nodes=net.nodes)
    time.sleep(4)
    (last,) = certify(net, 1)
    until(lambda: has_line(lines, last), 20, "the node lacks the last block")
    happens(lambda: all(has_line(lines, it) for it in missed), 13)
    assert silent_holes(lines, missed) == []


@pytest.mark.bug("W231")
@pytest.mark.seconds(45)
def test_an_archive_still_reports_its_outage_after_its_log_is_damaged(network, trigger):
    net = network(4, *SHORT)
    archive = net.add_follower(net[1:3])
    archive.flags += ["--keep-slots", 100_000]
    net.up(nodes=net.nodes)
    (first,) = certify(net, 1)
    until(lambda: has_line(feed(archive), first), 10, "the archive lacks the first block")
    archive.stop()
    missed = certify(net, 5)
    wait_until_deleted(net, missed[-1], net)
    archive.start().wait_ready()
    (last,) = certify(net, 1)
    until(lambda: has_line(feed(archive), last), 20, "the archive lacks the last block")
    require(silent_holes(feed(archive), missed) == [], "the outage is not reported")
    archive.stop()
    if trigger:
        flip_bit(min(archive.disk.damage().glob("*.feed")), 60)
    archive.start().wait_ready()
    until(lambda: has_line(feed(archive), last), 20, "the archive has lost the last block")
    assert silent_holes(feed(archive), missed) == []


@pytest.mark.bug("W231")
@pytest.mark.nightly
@pytest.mark.seconds(40)
def test_a_node_that_is_upgraded_late_reports_the_slots_that_it_has_missed(
    network, trigger, format_5, swell
):
    """In the control, the node has had this release, and so a log, before it stops."""
    net = network(4, *SHORT, bls=False)
    net.up(build=format_5 if trigger else swell)
    (first,) = certify(net, 1)
    time.sleep(2)
    [node.stop() for node in net]
    net.up(nodes=net[:3], build=swell)
    time.sleep(4)
    missed = certify(net, 5)
    wait_until_deleted(net, missed[-1], net[:3])
    net[3].start(build=swell).wait_ready()
    (last,) = certify(net, 1)
    until(lambda: has_line(feed(net[3]), last), 10, "the node lacks the last block")
    lines = feed(net[3])
    require(lines[0]["oldest_slot"] <= first, "the node has deleted its old block")
    assert silent_holes(lines, missed) == []


@pytest.mark.bug("W232")
@pytest.mark.nightly
@pytest.mark.seconds(110)
def test_a_long_freeze_of_the_disk_leaves_no_silent_hole(network, trigger):
    """The control's freeze also outlasts the retention, but ends before 2,048 hints are queued."""
    net = network(4, "--slot-ms", 50, "--schedule", 0, "--retained-slots", 100).up()
    lines, published = follow(net[3]), {}

    def publish():
        if reply := net[0].offer(slot := net.next_turn(net[0]), block(150_000)):
            published[slot] = reply.root

    in_a_loop(net, publish, 0.001)
    time.sleep(2)
    certified = []
    with net[3].disk.frozen():
        for _ in range(75 if trigger else 30):
            time.sleep(1)
            if net[1].certificate(published[slot := max(published)], timeout_ms=300):
                certified.append(slot)
    require(len(certified) > 15, "too few blocks were certified")
    net[3].wait_ready()
    last = net.slot()

    def goes_on():
        return is_refused(lines) or any(it.get("slot", 0) > last for it in lines)

    until(goes_on, 20, "the feed does not go on")
    happens(lambda: all(has_line(lines, it) for it in certified), 13)
    assert silent_holes(lines, certified) == []


@pytest.mark.bug("W233")
@pytest.mark.seconds(60)
def test_a_false_slot_at_one_node_leaves_no_silent_hole(network, trigger):
    """It is a race, so eight followers try. In the control they are stopped for as long."""
    net = network(4, "--told-slots", *SHORT)
    followers = [net.add_follower(net[1:3]) for _ in range(8)]
    net.start(nodes=net.nodes).advance(1)
    net.wait_ready(net.nodes)[0].publish(1, block(2000))
    feeds = [follow(it) for it in followers]
    until(lambda: all(has_line(it, 1) for it in feeds), 10, "a follower lacks the first block")
    for follower in followers:
        time.sleep(0.17)
        follower.advance(1_000_000) if trigger else follower.stop()
    missed = range(10, 15)
    for slot in range(2, 200):
        net.advance(slot)
        net[0].publish(slot, block(2000)) if slot in missed else time.sleep(0.08)
    for follower in followers:
        follower.restart().advance(199)
    net.wait_ready(followers).advance(200)
    net[0].publish(200, block(2000))
    until(lambda: all(has_line(it, 200) for it in feeds), 20, "a follower lacks the last block")
    happens(lambda: all(has_line(it, missed[0]) for it in feeds), 13)
    assert [silent_holes(it, missed) for it in feeds] == [[]] * 8


@pytest.mark.bug("C203")
@pytest.mark.seconds(45)
def test_blocks_that_were_missed_in_a_long_cut_come_in_order(network, trigger):
    """In the control the follower is stopped for as long, and not cut off."""
    net = network(4, "--slot-ms", 400, "--schedule", 0)
    follower = net.add_follower(net[1:3])
    follower.flags += ["--max-down-mbps", 8]
    net.up(nodes=net.nodes)
    lines, published = follow(follower), []

    def publish():
        if net[0].offer(slot := net.next_turn(net[0]), block(100_000)):
            published.append(slot)

    in_a_loop(net, publish, 0.001)
    time.sleep(2)
    if trigger:
        with net.links.cut([follower]):
            time.sleep(20)
    else:
        follower.stop(), time.sleep(20), follower.start()
    missed = set(published)

    def blocks():
        return [it for it in list(lines) if it["type"] == "block"]

    until(lambda: missed <= {it["slot"] for it in blocks()}, 40, "the follower lacks blocks")
    late = [it["slot"] for it in blocks() if it["late"]]
    print(f"{len(late)} of {len(missed)} are late, {sum(it['type'] == 'gap' for it in lines)} gaps")
    assert late == []


@pytest.mark.bug("W237")
@pytest.mark.seconds(45)
def test_the_feed_of_a_validator_that_has_left_says_so(network, trigger):
    """In the control the next set keeps the validator."""
    net = network(5, *SHORT).up()
    lines = follow(net[4])
    epoch = net.epoch(net.slot() + 40, net[:4] if trigger else net[:], schedule=[0])
    net.roster.add(epoch)
    net.give(epoch)
    net.wait_for_slot(epoch["first_slot"] + 140)
    missed = certify(net, 5)

    def is_told():
        return all(has_line(lines, it) for it in missed) or lines[-1]["type"] == "error"

    happens(is_told, 20)
    print(net[4].readiness(), "the last lines are", [it["type"] for it in lines[-4:]])
    assert is_told()
