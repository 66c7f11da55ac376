"""A node deletes a confirmed pin because a newer one replaces it, though it knows that the newer
one is not synced.

A supply is repeated, and the node is killed before that sync. The next start cannot sync the
segment. Then the power is cut, which takes only the bytes that were never synced. With --control
the power is cut right after the kill."""

import os
import threading
import time

from disks import SLOW_SYNCS, SYNCS, Network, conclude

RETENTION = 30


def trial(has_trigger):
    with Network(4, "--slot-ms", 300, "--retained-slots", 100) as net:
        net.trouble(0)
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        block = os.urandom(500_000)
        root = net.supply(0, block)
        time.sleep(RETENTION)
        owed_until = time.monotonic() + RETENTION
        net.supply(0, block)
        time.sleep(5)

        synced = net.segments(0)
        net.trouble(0, SLOW_SYNCS, ".custody", delay_ms=10_000)
        killer = threading.Timer(1, net.kill, [0])
        killer.start()
        assert net.call(0, "/v1/blocks", block)[0] != 200
        killer.join()
        unsynced = {name for name, length in net.segments(0).items() if length != synced.get(name)}
        print("synced:", synced, "not synced:", unsynced)

        if has_trigger:
            net.trouble(0, SYNCS, max(unsynced, default="none"))
            assert net.start(0)
            time.sleep(2)
            net.kill(0)
        net.trouble(0)
        for name in unsynced & set(net.segments(0)):
            os.truncate(f"{net.disk(0)}/{name}", synced.get(name, 0))
        print("after the power cut:", net.segments(0))

        assert net.start(0)
        time.sleep(3)
        chunk, answer = net.call(0, f"/v1/blocks/{root}/chunks/0")[0], net.get(0, root)
        left = owed_until - time.monotonic()
        assert left > 0, "the machine was too slow"
        print(
            f"with {left:.0f} s of its retention left, chunk 0 gives {chunk}, and a get says:",
            answer if isinstance(answer, str) else "the block",
        )
        return chunk != 404 and answer not in ("missing", "expired")


conclude(trial)
