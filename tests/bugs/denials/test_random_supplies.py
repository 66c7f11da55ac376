"""Followers are supplied while they and their upstreams are killed, paused, cut off and wiped."""

import os
import random
import threading
import time
from collections import Counter

import pytest

from regressions.steps import by_clock, crowd, in_a_loop, start_together, told
from rig import block, happens, in_parallel

FIRST_SEED = int(os.environ.get("FIRST_SEED", "0"))


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 2))
def test_no_confirmed_supply_is_forgotten(network, release, seed):
    """A follower is wiped only while its upstreams are up, and have been for some seconds."""
    draw, count = random.Random(seed), (4, 12)[seed % 2]
    flags = told(1000, 6000) if seed // 2 % 2 else by_clock(6000, 100)
    net = crowd(network, count, *flags)
    net[0].build = release
    followers = [net.add_follower(it) for it in (net[:1], net[:2], net[1:3])]
    followers.append(net.add_follower(followers[:1]))
    start_together(net.nodes)

    def tell():
        for node in net.running if not net.genesis else ():
            node.call("/v1/slots/7", b"", seconds=0.5)

    tell()
    net.wait_ready(net.nodes)
    confirmed, said, lacking = {it: [] for it in followers}, Counter(), []
    quiet = threading.Event()

    def supply(node):
        if not quiet.is_set() and net[3].offer_supply(data := block(3000)):
            reply = node.offer_supply(data, seconds=7)
            said[reply.json.get("reason", "ok") if reply.json else reply.error] += 1
            confirmed[node] += [reply.root] if reply else []

    in_a_loop(net, tell, 0.5)
    for node in followers:
        in_a_loop(net, lambda node=node: supply(node), 0.4)
    for _ in range(3):
        quiet.clear()
        for _ in range(5):
            node, seconds = draw.choice([*net[:3], *followers]), draw.uniform(0.5, 5)
            fault = draw.choice(["kill", "pause", "cut"])
            if fault == "kill":
                node.kill()
                time.sleep(seconds)
                node.start()
            else:
                with node.paused() if fault == "pause" else net.links.cut([node]):
                    time.sleep(seconds)
        quiet.set()
        time.sleep(8)

        def wipe(node):
            node.kill()
            node.disk.wipe()
            is_ready = happens(node.start().is_ready, 40)
            lacks = sum(node.custody(root) == 0 for root in list(confirmed[node]))
            print("SAID", seed, node, is_ready, "lacks", lacks, "of", len(confirmed[node]))
            lacking.append(lacks or not is_ready)

        in_parallel(wipe, followers[:3])
        time.sleep(3)
        wipe(followers[3])
    print("SAID", seed, dict(said))
    assert not any(lacking)
