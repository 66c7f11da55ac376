"""Of 190 equal validators, 30% are offline. One restarts on its own disk, and its chain tells it
that its turn has come. The chain calls `publish`, and calls again whenever it is told
`catching_up`. Those calls keep the node from catching up.

In the control the chain waits for `/readyz` before it calls. Both have the same time, counted from
the restart."""

import os
import time

from crowd import Network, conclude, say

SECONDS = int(os.environ.get("SECONDS_TO_SIGN", 40))


def trial(is_eager):
    with Network(190, "--told-slots", "--told-proposers") as net:
        up = [node for node in net.nodes if node % 10 < 7]
        net.start(*up)
        net.advance(1, up, 1)
        net.ready(up)
        for slot in range(2, 6):
            net.advance(slot, up, slot)
            net.publish(slot, slot, os.urandom(2000), "?wait=dispersed&timeout_ms=20000")
        net.kill(0)
        time.sleep(20)
        net.start(0)
        began, block = time.monotonic(), os.urandom(2000)
        net.advance(6, up, 0)
        if not is_eager:
            net.ready([0], SECONDS)
        while time.monotonic() - began < SECONDS:
            status, answer = net.call(0, "/v1/slots/6/block", block)
            say(
                f"{time.monotonic() - began:.0f} s after the restart:",
                status,
                answer.get("error", ""),
                "links:",
                len(net.status(0)["peers"]),
                "ready:",
                net.is_ready(0),
            )
            if status == 200:
                return True
        return False


conclude(trial)
