"""`retained_slots = 100` is taken out of the roster, one restart after another, so that blocks are
kept for ten minutes. Only node 3 has restarted. Nobody reports other settings. It confirms a block
and is drained. Its peers sign for the ten minutes, and delete the block as soon as a fast chain has
passed 100 slots.

With --control all four have restarted."""

import os
import signal
import time

from rig import Network, conclude, happens


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0, "--retained-slots", 100) as net:
        net.start_all()
        net.advance(1)
        text = open(net.roster).read()
        open(net.roster, "w").write(text.replace("retained_slots = 100\n", ""))
        for node in [3] if has_trigger else net.nodes:
            net.kill(node, signal.SIGTERM)
            assert net.start(node)
        net.advance(5)
        print(
            "all are ready:",
            happens(lambda: all(map(net.is_ready, net.nodes)), 20),
            net.call(3, "/v1/status")[1]["roster"],
        )
        block, began = os.urandom(100_000), time.monotonic()
        root = net.publish(0, 5, block)
        time.sleep(2)
        code, said = net.swell(3, "drain", "--timeout", 20)
        print(f"swell drain exits with {code}: {said}")
        if code or net.call(3, f"/v1/blocks/{root}/custody")[1].get("chunks", []) == []:
            assert has_trigger
            return True
        for slot in range(6, 130):
            net.advance(slot)
            if slot % 10 == 0:
                net.publish(0, slot, os.urandom(2000))
            time.sleep(0.05)
        time.sleep(3)
        is_safe = net.swell(3, "drain", "--timeout", 5)[0] == 0
        print(
            f"in slot 129, node 3 gives the block: {net.get(3, root) == block}; it is safe to wipe:"
            f" {is_safe}"
        )
        if not is_safe:
            return True
        net.kill(3, signal.SIGTERM)
        net.wipe(3)
        assert net.start(3)
        net.advance(130)
        happens(lambda: net.is_ready(3), 20)
        got = [net.get(node, root, 13_000) for node in (3, 1)]
        print(
            f"{time.monotonic() - began:.0f} of 600 s after the publish, gets give",
            ["the block" if it == block else it for it in got],
        )
        return block in got


conclude(trial)
