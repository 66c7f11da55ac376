"""Certified blocks that get no line at all in a feed."""

import contextlib
import http.client
import os
import threading
import time

import pytest

from rig import background, block, require, until
from rig.feeds import FeedReader


class Run:
    """Publishes in every slot, and reads these nodes' feeds by cursor."""

    def __init__(self, net, nodes, proposers):
        self.net, self.certified, self.over = net, {}, threading.Event()
        net.sandbox.callback(self.over.set)
        self.readers = [FeedReader(it) for it in nodes]
        [background(self.read, it) for it in self.readers]
        background(self.chain, proposers)

    def read(self, reader):
        while not self.over.wait(0.2):
            with contextlib.suppress(OSError, http.client.HTTPException):
                reader.read(10**6, "raw")

    def chain(self, proposers):
        slot = self.net.slot()
        while not self.over.is_set():
            slot += 1
            self.net.wait_for_slot(slot)
            if node := proposers[slot % len(proposers)]:
                background(self.publish, node, slot)

    def publish(self, node, slot):
        if reply := node.offer(slot, block(2000), wait="dispersed", timeout_ms=20_000):
            self.certified[slot] = reply.root

    def unsaid(self, node, before):
        """The certified slots with no line, if the reader's first cursor was never refused."""
        entries = self.net.record.entries
        lines = [it["line"] for it in entries if it["kind"] == "feed" and it["node"] == node.number]
        if any(it.get("error", "").startswith("cursor") for it in lines):
            return print(node, "refused the cursor") or []
        require(max(it.get("slot", 0) for it in lines) > before, "the feed has not gone on")
        said = {it["slot"] for it in lines if "slot" in it}
        outages = [(it["first_slot"], it["last_slot"]) for it in lines if it["type"] == "outage"]
        owed = [it for it in sorted(self.certified) if lines[0]["oldest_slot"] <= it < before]
        holes = [it for it in owed if it not in said and not any(a <= it <= b for a, b in outages)]
        print(node, "outages", outages, "unsaid", holes)
        return holes


@pytest.mark.wrong_answer
@pytest.mark.parametrize("fault", ["cut", "upstream dies", "upstream is cut", "cut and crash"])
def test_the_first_slots_of_a_cut_get_a_line(network, trigger, fault):
    net = network(4, "--slot-ms", 100, "--retained-slots", 100, schedule=[0, 1])
    relay = net.add_follower([net[3]])
    leaf, other = net.add_follower([relay]), net.add_follower([net[0]])
    net.up(nodes=net.nodes)
    watched = [net[3], relay, leaf, other]
    run = Run(net, watched, [net[0], net[1]])
    time.sleep(6 + os.urandom(1)[0] / 128)
    print("\nthe fault begins in slot", net.slot())
    if fault == "upstream dies":
        net[3].kill()
    else:
        net.links.cut([net[3], other], None if fault != "upstream is cut" else net[:3])
    if fault == "cut and crash":
        time.sleep(4.5)
        net[3].kill()
    time.sleep(16 if trigger else 2)
    net.links.heal()
    net[3].is_running or net[3].start()
    net.wait_ready(net.nodes)
    before = net.slot()
    time.sleep(14)
    assert not any([run.unsaid(it, before) for it in watched])


@pytest.mark.wrong_answer
def test_a_block_that_is_certified_late_gets_a_line(network, trigger):
    net = network(7, "--slot-ms", 100, "--retained-slots", 200, schedule=[0, 1])
    net.up()
    run = Run(net, [net[6]], [net[0], net[1]])
    time.sleep(6)
    print("\nthe proposer is cut off in slot", net.slot())
    if trigger:
        net.links.cut([net[0]])
    time.sleep(6)
    net[6].stop()
    net.links.heal()
    time.sleep(26)
    net[6].start().wait_ready()
    before = net.slot()
    time.sleep(14)
    assert not run.unsaid(net[6], before)


@pytest.mark.wrong_answer
@pytest.mark.parametrize("seconds", [10.5, 11, 12])
def test_a_block_that_is_certified_as_it_expires_gets_a_line(network, trigger, seconds):
    net = network(4, "--slot-ms", 100, "--retained-slots", 100, schedule=[0, 1])
    relay = net.add_follower([net[3]])
    leaf, archive = net.add_follower([relay]), net.add_follower(net[1:])
    archive.flags = ["--keep-slots", 100_000]
    net.up(nodes=net.nodes)
    watched = [net[2], relay, leaf, archive]
    run = Run(net, watched, [net[0], net[1]])
    time.sleep(13)
    first = net.slot()
    with net.links.cut([net[0]]):
        time.sleep(seconds if trigger else 3)
    before = net.slot()
    time.sleep(20)
    print(
        "\ncut in",
        first,
        "healed in",
        before,
        [it for it in sorted(run.certified) if first < it < before and it % 2 == 0],
    )
    holes = {it: run.unsaid(it, before) for it in watched}
    for slot in holes[archive]:
        print(slot, archive.get(run.certified[slot], slot=slot)[:20], archive.slot_blocks(slot))
    assert not any(holes.values())


@pytest.mark.wrong_answer
@pytest.mark.parametrize("nth", range(2))
def test_a_follower_on_bulletins_names_the_first_slots_of_a_cut(network, trigger, nth):
    """In the control its upstream has a place for it."""
    net = network(4, "--public", "--slot-ms", 200, "--retained-slots", 100, schedule=[0, 1])
    follower = net.add_follower([net[3]])
    if trigger:
        net[3].configure(followers=[], other_followers=0)
    net.up(nodes=net.nodes)
    run = Run(net, [follower], [net[0], net[1]])
    time.sleep(10)
    require(follower.is_ready() and net[3].status()["followers"] == (not trigger))
    print("\nthe cut begins in slot", net.slot())
    with net.links.cut([follower]):
        until(lambda: not follower.is_ready(), 20, "the follower stays ready")
        print("the follower is unready in slot", net.slot())
        time.sleep(24)
    follower.wait_ready()
    before = net.slot()
    time.sleep(16)
    assert not run.unsaid(follower, before)


@pytest.mark.wrong_answer
@pytest.mark.parametrize("after_s", [13.4, 14.1, 15.8])
@pytest.mark.parametrize("fault", ["cut", "stop"])
def test_a_joiner_names_the_first_slots_of_an_absence(network, trigger, fault, after_s):
    """In the control it is a member from the start."""
    flags = "--slot-ms", 100, "--retained-slots", 150
    net = network(5, *flags, schedule=[0, 1], stakes=[1, 1, 1, 1, 0 if trigger else 1])
    net.roster.add(net.epoch(net.slot() + 2000, list(net), schedule=[0, 1]))
    joiner = net[4]
    follower = net.add_follower([joiner])
    net.start(nodes=net.nodes).wait_ready(net[:4])
    run = Run(net, [joiner, follower], [net[0], net[1]])
    time.sleep(after_s)
    print("\nthe fault begins in slot", net.slot(), joiner.readiness(), follower.readiness())
    net.links.cut([joiner]) if fault == "cut" else joiner.stop()
    time.sleep(20)
    net.links.heal() if fault == "cut" else joiner.start()
    time.sleep(5)
    before = net.slot()
    time.sleep(22)
    assert not any([run.unsaid(it, before) for it in (joiner, follower)])


@pytest.mark.wrong_answer
@pytest.mark.parametrize("percent", [45, 60])
def test_loss_leaves_no_hole(network, percent):
    net = network(7, "--slot-ms", 100, "--retained-slots", 100, schedule=[0, 1])
    follower, other = net.add_follower([net[3]]), net.add_follower([net[6]])
    net.up(nodes=net.nodes)
    watched = [net[6], follower, other]
    run = Run(net, watched, [net[0], net[1]])
    time.sleep(4)
    with net.links.lose(percent, [net[6], follower]):
        time.sleep(35)
    net.wait_ready(net.nodes)
    before = net.slot()
    time.sleep(14)
    assert not any([run.unsaid(it, before) for it in watched])


@pytest.mark.wrong_answer
@pytest.mark.parametrize("fault", ["cut", "restart"])
def test_a_follower_whose_upstream_is_gone_names_what_it_has_missed(network, trigger, fault):
    """In a public network it still gets live blocks. In the control its upstream stays up."""
    net = network(4, "--public", "--slot-ms", 200, "--retained-slots", 100, schedule=[0, 1])
    follower = net.add_follower([net[3]])
    net.up(nodes=net.nodes)
    run = Run(net, [follower], [net[0], net[1]])
    time.sleep(5)
    if trigger:
        net[3].stop()
    time.sleep(8)
    print("\nthe fault begins in slot", net.slot())
    if fault == "cut":
        with net.links.cut([follower]):
            time.sleep(8)
    else:
        follower.stop()
        time.sleep(8)
        follower.start()
    before = net.slot()
    time.sleep(55)
    print("now in slot", net.slot(), follower.readiness().error)
    assert not run.unsaid(follower, before)
