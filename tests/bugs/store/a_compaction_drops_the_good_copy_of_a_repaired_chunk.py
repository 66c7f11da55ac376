"""A bit flips in a supplied block. The chain supplies it again, which repairs it, and the node
confirms it twice more. After a clean restart, a compaction deletes the repaired chunk and keeps the
damaged one. The block is lost.

With --control the node is not restarted."""

import os
import signal
import time

from disks import Network, conclude

RETENTION = 40


def trial(has_trigger):
    with Network(4, "--slot-ms", 400, "--retained-slots", 100) as net:
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        block = os.urandom(2_000_000)
        root = net.supply(0, block)
        net.supply(0, os.urandom(1000))
        with open(f"{net.disk(0)}/{min(net.segments(0))}", "r+b") as file:
            os.pwrite(
                file.fileno(), bytes([os.pread(file.fileno(), 1, 1_000_000)[0] ^ 1]), 1_000_000
            )

        time.sleep(4)
        repaired_at = time.monotonic()
        net.supply(0, block)
        net.supply(0, os.urandom(100_000))
        time.sleep(RETENTION - 15)
        # A start checks only the newest 128 MiB.
        for _ in range(9):
            net.supply(0, os.urandom(16_000_000))
        owed_until = time.monotonic() + RETENTION
        net.supply(0, block)
        if has_trigger:
            net.kill(0, signal.SIGTERM)
            assert net.start(0)
        assert time.monotonic() < repaired_at + RETENTION, "the machine was too slow"

        time.sleep(repaired_at + RETENTION + 8 - time.monotonic())
        answers = [net.get(node, root, 4000) for node in (0, 2)]
        left = owed_until - time.monotonic()
        assert left > 0, "the machine was too slow"
        print(
            f"with {left:.0f} s of its retention left, gets at the supplier and at a peer:",
            [it if isinstance(it, str) else "the block" for it in answers],
        )
        return answers[0] not in ("missing", "expired")


conclude(trial)
