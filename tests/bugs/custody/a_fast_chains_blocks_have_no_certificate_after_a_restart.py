"""Default retention, told slots, a schedule. The chain is faster than its `slot_ms`. Node 3, with
40% of the stake, is down for 120 slots, which take a few seconds. It comes back, is ready, and has
the whole block of slot 6 in its custody.

Yet it signs no share for that block, so nobody can gather `two_thirds`. It also says that the block
has no header in slot 6, and that the stream of slot 6 is `expired`. With --control it is down for
only 80 slots."""

import os

from nodes import Network, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "0,1,2", stakes=[2, 2, 2, 4]) as net:
        net.start_all()
        blocks, roots = {}, {}
        for slot in range(1, 125 if has_trigger else 85):
            if slot == 5:
                net.kill(3)
            net.advance(slot, [0, 1, 2] if slot >= 5 else None)
            blocks[slot] = os.urandom(5000)
            roots[slot] = net.publish(slot % 3, slot, blocks[slot])
        net.start(3)
        net.advance(slot, [3])
        net.ready(net.nodes)
        root = roots[6]
        assert net.get(3, root, 12_000) == blocks[6], "the block is not retained"
        print("all are ready; chunks in custody:", [net.custody(node, root) for node in net.nodes])
        gathered = net.call(
            0, f"/v1/blocks/{root}/certificate?threshold=two_thirds&timeout_ms=25000"
        )[0]
        named = net.call(3, f"/v1/blocks/{root}/certificate?slot=6")[0]
        stream = net.call(3, "/v1/slots/6/stream?timeout_ms=2000")[1]
        end = (
            stream[stream.rfind(b'{"verdict"') :].decode().strip()
            if isinstance(stream, bytes)
            else ""
        )
        print(
            f"two_thirds at node 0: {gathered}; one_third with slot=6 at node 3: {named}; its"
            f" stream of slot 6 ends with {end}"
        )
        return gathered == 200 and named != 404 and "expired" not in end


conclude(trial)
