"""A node with a new disk has fetched a part of a supplied block when the holder crashes. It is
rightly not ready, also once the holder is back. After a clean restart it is ready at once, without
the block. The operator goes on to wipe the holder, and the block is lost.

With --control the node is not restarted."""

import os
import shutil
import signal
import time

from disks import Network, conclude

SLOW = ("--max-up-mbps", 10)


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000) as net:
        net.start_all(*SLOW)
        time.sleep(max(0, net.genesis + 1 - time.time()))
        block = os.urandom(16_000_000)
        root = net.supply(0, block)
        net.supply(2, block)

        def replace_disk(node):
            net.kill(node, signal.SIGTERM)
            shutil.rmtree(net.disk(node))
            assert net.start(node, *SLOW)

        replace_disk(0)
        time.sleep(5)
        net.kill(2)
        gone_at = time.monotonic()
        while (
            not net.call(0, f"/v1/blocks/{root}/custody")[1].get("chunks")
            and time.monotonic() - gone_at < 25
        ):
            time.sleep(0.1)
        assert net.start(2, *SLOW)
        time.sleep(2)
        print(
            f"the holder is back after {time.monotonic() - gone_at - 2:.0f} s; /readyz gives",
            net.call(0, "/readyz")[0],
        )
        if has_trigger:
            net.kill(0, signal.SIGTERM)
            assert net.start(0, *SLOW)

        began = time.monotonic()
        while (
            net.call(0, "/readyz")[0] != 200 or net.call(0, "/v1/status")[1]["unobtainable_roots"]
        ):
            if time.monotonic() - began > 90:
                return True
            time.sleep(0.1)
        print(
            f"ready after {time.monotonic() - began:.1f} s, with {net.custody(0, root)} chunks of"
            f" {net.custody(2, root)}"
        )
        replace_disk(2)
        answer = net.get(0, root, 20_000)
        print(
            "after the next disk is wiped, a get says:",
            answer if isinstance(answer, str) else "the block",
        )
        return answer == block


conclude(trial)
