"""The feed gives each block once after a cursor, and refuses a cursor for which it cannot."""

import contextlib
import hashlib
import io
import json
import os
import random
import sqlite3
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from rig import background, block, happens, require, until
from rig.disks import Fault

PROJECT = Path(__file__).parents[3]
TOLD = ("--told-slots", "--schedule", 0)


def feed(node, **query):
    """The lines of a feed that does not follow, or the word of its refusal."""
    reply, lines = node.call("/v1/blocks", bytes="raw", **query), []
    body = io.BytesIO(reply.body if reply else b"")
    while text := body.readline():
        lines.append(json.loads(text))
        if lines[-1]["type"] == "block":
            lines[-1]["bytes"] = body.read(lines[-1]["block_bytes"])
    return reply.error or lines


def blocks_of(lines):
    return [(line["slot"], line["bytes"]) for line in lines if line["type"] == "block"]


def publish_in(net, slots, size=3000):
    blocks = [(slot, block(size)) for slot in slots]
    for slot, data in blocks:
        net.advance(slot)
        net[0].publish(slot, data)
    return blocks


def told_network(network, *flags):
    net = network(4, *TOLD, *flags).start()
    net.advance(1)
    return net.wait_ready()


def rows_of(path):
    with contextlib.closing(sqlite3.connect(path)) as db, contextlib.suppress(sqlite3.Error):
        return db.execute("SELECT slot, sha256, late FROM blocks ORDER BY rowid").fetchall()
    return []


@pytest.mark.loss
@pytest.mark.seconds(45)
@pytest.mark.parametrize("role", ["validator", "follower"])
def test_each_block_comes_once_while_readers_and_node_are_killed(network, role, trigger):
    """The example indexer, which is killed too, skips nothing unless its cursor is refused."""
    net = network(4, "--slot-ms", 100, "--schedule", 0)
    node = net[3] if role == "validator" else net.add_follower(net[1:3])
    net.up(nodes=net.nodes)
    seed, published, done = int.from_bytes(os.urandom(4)), [], threading.Event()
    print("seed", seed)
    index, said = net.sandbox.folder / "index.db", open(net.logs / "indexer.log", "w+")  # noqa: SIM115
    printed = open(net.logs / "follow.log", "w+")  # noqa: SIM115

    def start_indexer():
        example, api = PROJECT / "examples/indexer.py", f"127.0.0.1:{node.port}"
        env = os.environ | {"PYTHONPATH": str(PROJECT / "clients/python")}
        words = sys.executable, example, api, node.home / "token", index
        return net.sandbox.spawn(*words, env=env, stderr=said)

    def publish(draw):
        while not done.is_set():
            # Some blocks have the same bytes, and so the same root.
            slot, data = net.next_turn(net[0]), block(draw.choice([0, 300, 20_000, 500_000]))
            if net[0].offer(slot, data):
                published.append((slot, hashlib.sha256(data).hexdigest()))

    def kill_indexers(draw):
        indexer = start_indexer()
        while not done.wait(draw.uniform(0.1, 1)):
            if trigger:
                indexer.kill(), indexer.wait()
                indexer = start_indexer()

    net.sandbox.spawn(node.build, "follow", "--config", node.config, stdout=printed)
    threads = [background(it, random.Random(seed)) for it in (publish, kill_indexers)]
    until(lambda: os.path.getsize(printed.name), 30, "swell follow prints nothing")
    draw, end = random.Random(seed + 1), time.monotonic() + 25
    while time.monotonic() < end or (len(published) <= 100 and time.monotonic() < end + 100):
        time.sleep(draw.uniform(0, 3))
        if trigger:
            node.kill()
            time.sleep(draw.uniform(0, 1))
            node.start()
    done.set()
    [thread.result() for thread in threads]
    require(len(published) > 100, "too few blocks were published")

    def printed_slots():
        return [int(line.split()[0]) for line in Path(printed.name).read_text().splitlines()]

    happens(lambda: min(len(rows_of(index)), len(printed_slots())) >= len(published), 60)
    rows = rows_of(index)
    assert sorted(row[:2] for row in rows) == published
    assert printed_slots() == [row[0] for row in rows]
    in_order = [slot for slot, _, is_late in rows if not is_late]
    assert in_order == sorted(in_order) and len(in_order) > len(rows) / 2
    assert "resume by slot" not in Path(said.name).read_text()


def test_every_form_of_the_feed_has_the_same_blocks(network, tmp_path):
    net = told_network(network)
    blocks, node = publish_in(net, [1, 2, 5], 200_000), net[1]
    until(lambda: len(blocks_of(feed(node))) == 3, 10, "the node lacks blocks")
    start, first, *_, end = lines = feed(node)
    assert blocks_of(lines) == blocks and (start["oldest_slot"], end["type"]) == (0, "end")
    assert (first["proposer"], first["late"]) == (net[0].key, False)
    assert blocks_of(feed(node, from_slot=3)) == blocks[2:]
    assert blocks_of(feed(node, after=first["cursor"])) == blocks[1:]
    assert blocks_of(feed(node, after=end["cursor"])) == []
    for bad in ({"after": "1"}, {"follow": "yes"}, {"from_slot": -1}, {"slot": 1}):
        assert feed(node, **bad) == "bad_request"

    with contextlib.closing(node.connect(10)) as connection:
        connection.request("GET", "/v1/blocks?from_slot=2&follow=1", None, node.authorization)
        response = connection.getresponse()
        blocks += publish_in(net, [6])
        hexed = [json.loads(response.readline()) for _ in range(4)][1:]
    assert [(it["slot"], bytes.fromhex(it["bytes"])) for it in hexed] == blocks[1:]

    assert node.swell("follow", "--once", "--out", tmp_path).returncode == 0
    file = tmp_path / f"1-{first['root']}"
    assert file.read_bytes() == blocks[0][1] and len(list(tmp_path.iterdir())) == 4
    assert subprocess.check_output([node.build, "root", file], text=True) == first["root"] + "\n"


@pytest.mark.wrong_answer
def test_a_cursor_of_another_node_or_disk_is_unknown(network):
    net = told_network(network)
    blocks, node = publish_in(net, [1, 2]), net[1]
    early = feed(node)[-1]["cursor"]
    node.stop()
    backup = node.disk.back_up()
    node.start().advance(2)
    blocks += publish_in(net, [3, 4])
    until(lambda: blocks_of(feed(node)) == blocks, 20, "the node lacks blocks")
    late = feed(node)[-1]["cursor"]
    assert feed(net[2], after=late) == "cursor_unknown"

    for change in (lambda: node.disk.restore(backup), node.disk.wipe):
        node.stop(), change(), node.start().advance(4)
        assert happens(lambda: blocks_of(feed(node)) == blocks, 30)
        assert feed(node, after=late) == "cursor_unknown"
    assert feed(node, after=early) == "cursor_unknown"
    assert node.swell("follow", "--after", early).returncode == 3


@pytest.mark.seconds(30)
def test_the_feed_ends_with_the_retention_and_says_what_it_has_lost(network):
    net = network(4, "--slot-ms", 50, "--schedule", 0, "--retained-slots", 100).up()
    published = net[0].publish(first := net.next_turn(net[0]), block())
    until(lambda: blocks_of(feed(net[3])), 10, "the node lacks the block")
    before, after = feed(net[1])[0]["cursor"], feed(net[3])[-1]["cursor"]
    net[3].kill()
    net[0].publish(missed := net.next_turn(net[0]), block())
    assert happens(lambda: feed(net[1], after=before) == "cursor_expired", 20)
    assert happens(lambda: feed(net[1])[0]["oldest_slot"] > missed, 5)
    assert published not in str(feed(net[1]))

    net[3].start().wait_ready()
    assert happens(lambda: len(feed(net[3], after=after)) == 3, 3)
    outage = feed(net[3], after=after)[1]
    assert outage["first_slot"] <= first < missed <= outage["last_slot"]


@pytest.mark.seconds(20)
def test_a_block_that_is_slow_is_a_gap_and_then_late(network):
    net = network(4, "--told-slots", "--schedule", "0,1", hosts=True).start()
    net.advance(1)
    net.wait_ready()[0].host.cap(4, 100)
    net.advance(3)
    slow = net[0].publish(2, block(3_000_000), wait=None)
    until(lambda: net[2].header(slow), 10, "the header does not arrive")
    net[1].publish(3, block(), wait=None)
    assert happens(lambda: len(blocks_of(feed(net[2]))) == 2, 60)
    seen = [(it["type"], it["slot"], it.get("late")) for it in feed(net[2])[1:-1]]
    assert seen == [("gap", 2, None), ("block", 3, False), ("block", 2, True)]


def test_only_synced_entries_are_given_and_no_block_waits_for_them(network):
    net = told_network(network)
    blocks, node = publish_in(net, [1]), net[1]
    until(lambda: blocks_of(feed(node)) == blocks, 10, "the node lacks the block")
    node.disk.fail(Fault.SYNCS, file=".feed")
    later = publish_in(net, [2, 3])
    assert node.get(net[0].slot_blocks(3)["blocks"][0]["root"]) == later[1][1]
    assert not happens(lambda: blocks_of(feed(node)) != blocks, 2)
    assert happens(lambda: feed(node)[-1]["type"] == "error", 10)
    node.disk.mend()
    assert happens(lambda: blocks_of(feed(node)) == blocks + later, 10)


def test_a_cursor_outlasts_a_directory_that_is_deleted_under_the_node(network):
    net = told_network(network)
    blocks, node = publish_in(net, [1, 2]), net[1]
    until(lambda: blocks_of(feed(node)) == blocks, 10, "the node lacks blocks")
    cursor = feed(node)[1]["cursor"]
    node.disk.wipe()
    blocks += publish_in(net, [3])
    assert happens(lambda: blocks_of(feed(node, after=cursor)) == blocks[1:], 30)
    node.kill(), node.start().advance(3)
    assert blocks_of(feed(node, after=cursor)) == blocks[1:]


@pytest.mark.wrong_answer
@pytest.mark.seconds(15)
@pytest.mark.parametrize("log", ["lost", "emptied_and_slow"])
def test_a_node_that_drains_or_is_alone_still_gives_its_blocks(network, log):
    """The first read after a start has them, even if the log must be made again."""
    net = told_network(network)
    require(net[1].call("/v1/drain", b""))
    blocks = publish_in(net, [1, 2])
    assert happens(lambda: blocks_of(feed(net[1])) == blocks, 10)
    until(lambda: net[2].custody(feed(net[1])[-2]["root"]), 10, "the node lacks the block")
    [node.stop() for node in net]
    for file in net[2].disk.damage().glob("*.feed"):
        file.unlink() if log == "lost" else file.write_bytes(b"")
    if log != "lost":
        net[2].disk.fail(Fault.SLOW_SYNCS, file=".feed")
    net[2].start()
    assert blocks_of(feed(net[2])) == blocks


def test_the_blocks_of_a_migrated_directory_are_in_the_feed(network, earlier, swell):
    net = network(4, *TOLD, bls=False)
    for node in net:
        node.configure(read_token_file=None)
    net.start(build=earlier).advance(1)
    blocks = publish_in(net.wait_ready(), range(1, 6))
    time.sleep(1)
    [node.stop() for node in net]
    net.start(build=swell).advance(6)
    blocks += publish_in(net.wait_ready(), [6])
    assert happens(lambda: blocks_of(feed(net[2])) == blocks, 10)
