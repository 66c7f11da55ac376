"""The chain names the proposers. Of 200 equal validators, 45% are behind NAT and 30% are offline.
All 140 that are up hold five certified blocks; 76 of them (38% of the stake) have an address. One
loses its disk. It is then ready with none of the blocks.

The control has 128 validators, in the same shares."""

import os
import time

from crowd import Network, conclude, each, say

VICTIM = 19


def trial(is_large):
    count = 200 if is_large else 128
    with Network(
        count,
        "--slot-ms",
        3000,
        "--told-slots",
        "--told-proposers",
        hidden=[i for i in range(count) if i % 20 >= 11],
    ) as net:
        up = net.nodes[: count * 7 // 10]
        net.start(*up)
        net.advance(1, up, 1)
        net.ready(up)
        roots = []
        for slot in range(2, 7):
            net.advance(slot, up, 1)
            block = os.urandom(20_000)
            roots.append(net.publish(1, slot, block, "?wait=dispersed&timeout_ms=20000"))
            assert all(
                it == block
                for it in each(lambda node: net.get(node, roots[-1], 12_000), up).values()
            )
        net.advance(7, up, 1)
        time.sleep(2)

        def held():
            return [net.custody(VICTIM, root) for root in roots]

        assert all(held())
        say("it has confirmed", held(), "chunks")
        net.kill(VICTIM)
        net.wipe(VICTIM)
        net.start(VICTIM)
        net.advance(7, [VICTIM], 1)
        end = time.monotonic() + 90
        while not net.is_ready(VICTIM):
            if time.monotonic() > end:
                say("it is not ready, which is safe")
                return True
            time.sleep(0.1)
        at_first = held()
        say("it is ready with", at_first, net.status(VICTIM)["custody"])
        if not all(at_first):
            time.sleep(45)
            say("45 s later it has", held(), "and is ready:", net.is_ready(VICTIM))
        return all(at_first)


conclude(trial)
