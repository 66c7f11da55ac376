"""Old blocks on a downlink that carries two thirds of the load."""

import time

from regressions.feed.test_outages import follow
from regressions.steps import on_hosts
from rig import background, block, happens


def test_old_blocks(network, trigger):
    net = on_hosts(network, 7, "--slot-ms", 1000, "--schedule", 0).up()
    slow, blocks = net[6], {}
    slow.host.cap(down_mbps=4)
    lines = follow(slow)

    def load():
        for _ in range(70):
            net.wait_for_slot(slot := net.slot() + 1)
            if reply := net[0].offer(slot, data := block(700_000)):
                blocks[slot] = reply.root, data

    loading = background(load)
    time.sleep(30)
    lacked = [slot for slot, it in list(blocks.items())[:22] if not slow.fetch(it[0], 0)][:2]
    for slot in lacked:
        began, said = time.time(), []
        while time.time() - began < 35 and not (
            reply := slow.fetch(blocks[slot][0], 3000, slot=slot)
        ):
            said.append(reply.error)
        print(
            "RESULT",
            slot,
            round(time.time() - began, 1),
            set(said),
            bool(reply) and reply.body == blocks[slot][1],
        )
    loading.result()

    def given():
        return [it["slot"] for it in lines if it.get("type") == "block"]

    print("RESULT", len(blocks), len(given()), lacked)
    assert happens(lambda: set(blocks) <= set(given()), 80), sorted(set(blocks) - set(given()))
    assert len(given()) == len(set(given()))
