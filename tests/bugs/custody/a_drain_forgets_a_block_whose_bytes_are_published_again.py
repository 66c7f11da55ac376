"""An idle chain publishes the same bytes in each slot. Node 0 has confirmed them, and begins a
drain.

Nodes 2 and 3 are down, so only a quarter of the stake can take the block over, and the drain must
wait. After eight more slots with those bytes, node 0 says `safe_to_wipe`, and its `/custody` lists
no chunk of the block. With --control the later slots have other bytes. With --calm no node is down,
and only `/custody` is judged."""

import os
import sys
import time

from nodes import Network, conclude, until, within


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "1") as net:
        net.start_all()
        is_calm, idle = "--calm" in sys.argv, b"no transactions"
        net.advance(1)
        net.publish(1, 1, idle)
        up = list(net.nodes) if is_calm else [0, 1]
        for node in set(net.nodes) - set(up):
            net.kill(node)
        net.advance(2, up)
        root = net.publish(1, 2, idle, "")
        until(
            lambda: net.call(0, f"/v1/blocks/{root}/custody")[1].get("slot") == 2,
            10,
            "node 0 has not confirmed the block",
        )
        confirmed = net.custody(0, root)
        assert net.call(0, "/v1/drain", b"")[0] in (200, 202, 204)

        def is_safe():
            return net.call(0, "/v1/drain")[1]["safe_to_wipe"]

        assert is_calm or not within(is_safe, 4), "the drain ended at once"
        print(f"node 0 has confirmed {confirmed} chunks; its drain: {net.call(0, '/v1/drain')[1]}")
        for slot in range(3, 13):
            net.advance(slot, up)
            net.publish(1, slot, idle if has_trigger else os.urandom(15), "")
            time.sleep(0.3)
        time.sleep(2)
        listed = net.custody(0, root)
        print(f"ten slots later it lists {listed} chunks; its drain: {net.call(0, '/v1/drain')[1]}")
        return (listed is None or listed >= confirmed) and (is_calm or not is_safe())


conclude(trial)
