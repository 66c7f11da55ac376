"""A confirmed supply is deleted for good, because one segment could not be read in the first moment
of a start.

An expired block is supplied again, twice. A compaction then moves its chunks to a later segment
than the one with its pin. The node restarts, and the pin's segment fails to read for half a second.
With --control it reads well."""

import os
import signal
import time

from disks import READS, Network, conclude, until

RETENTION = 30


def trial(has_trigger):
    with Network(4, "--slot-ms", 300, "--retained-slots", 100) as net:
        net.trouble(0)
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        block = os.urandom(100_000)
        root = net.supply(0, block)
        until(
            lambda: net.call(0, f"/v1/blocks/{root}/chunks/0")[0] == 404,
            3 * RETENTION,
            "the block did not expire",
        )

        # The chain supplies the old block beside a larger one, and once more before both expire.
        net.supply(0, os.urandom(600_000))
        net.supply(0, block)
        time.sleep(RETENTION - 2)
        owed_until = time.monotonic() + RETENTION
        net.supply(0, block)
        with_pin = max(net.segments(0))
        net.kill(0, signal.SIGTERM)
        assert net.start(0)
        while sum(net.segments(0).values()) > 400_000 and time.monotonic() < owed_until - 15:
            time.sleep(0.1)
        print("the pin is in", with_pin, "of", net.segments(0))
        assert net.get(0, root) == block

        net.kill(0, signal.SIGTERM)
        net.trouble(0, READS if has_trigger else 0, with_pin)
        assert net.start(0)
        time.sleep(0.5)
        net.trouble(0)
        time.sleep(2)
        print("after the start:", net.segments(0))

        chunk = net.call(0, f"/v1/blocks/{root}/chunks/0")[0]
        answers = [net.get(node, root) for node in (0, 2)]
        left = owed_until - time.monotonic()
        assert left > 0, "the machine was too slow"
        print(
            f"with {left:.0f} s of its retention left, chunk 0 gives {chunk}; gets at the supplier"
            " and at a peer:",
            [it if isinstance(it, str) else "the block" for it in answers],
        )
        return chunk != 404 and answers[0] not in ("missing", "expired")


conclude(trial)
