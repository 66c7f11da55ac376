"""Default retention, told slots. Two validators hold 70% and 30%. The chain outruns its `slot_ms`,
with 1,400 small blocks.

The rich node is drained and wiped. It says that it is ready, with nothing to fetch and nothing
unobtainable, though it lacks hundreds of blocks that its peer still owes. Then the other disk is
replaced, and those blocks are gone, minutes before their time. With --control the stakes are 60%
and 40%."""

import os
import time

from nodes import Network, conclude, until, within

SLOTS = 1400


def trial(has_trigger):
    with Network(
        2, "--told-slots", "--schedule", "0", stakes=[7, 3] if has_trigger else [6, 4]
    ) as net:
        net.start_all()
        began, roots = time.monotonic(), {}
        for slot in range(1, SLOTS + 1):
            net.advance(slot)
            roots[slot] = net.publish(0, slot, os.urandom(200), "")
            assert isinstance(net.get(1, roots[slot], 12_000), bytes), "a block did not arrive"

        def lacking(node):
            return [slot for slot, root in roots.items() if not net.custody(node, root)]

        until(lambda: not lacking(0) and not lacking(1), 30, "not all blocks are confirmed")
        print(f"both nodes have confirmed {SLOTS} blocks after {time.monotonic() - began:.0f} s")

        assert net.call(0, "/v1/drain", b"")[0] in (200, 202, 204)
        until(lambda: net.call(0, "/v1/drain")[1]["safe_to_wipe"], 60, "the drain does not end")
        net.wipe(0)
        net.start(0)
        net.advance(SLOTS, [0])
        if not within(lambda: net.is_ready(0), 90):
            print("node 0 does not say that it is ready")
            return True
        time.sleep(5)
        absent = lacking(0)
        print(
            f"node 0 is ready, and lacks {len(absent)} blocks; its status:"
            f" {net.call(0, '/v1/status')[1]['custody']}"
        )
        assert not lacking(1), "node 1 no longer owes them"
        if absent:
            net.wipe(1)
            net.start(1)
            net.advance(SLOTS, [1])
            within(lambda: net.is_ready(1), 40)
            answers = [
                net.get(node, roots[slot]) for node in net.nodes for slot in (absent[0], absent[-1])
            ]
            print(
                f"after node 1's disk is replaced too, {time.monotonic() - began:.0f} s from the"
                f" first block, slots {absent[0]} and {absent[-1]}:",
                [a if isinstance(a, str) else "available" for a in answers],
            )
        return not absent


conclude(trial)
