"""A node starts on a damaged disk that has kept a supply's pin and lost its chunks. It is ready
before it has fetched them, and names nothing as unobtainable. The operator goes on to wipe the
other holder, as the manual allows, and the block is lost.

With --control the whole segment is lost, pin and all, which is more damage."""

import os
import shutil
import signal
import time

from disks import Network, conclude


def trial(has_trigger):
    with Network(4, "--slot-ms", 1000) as net:
        net.start_all("--max-up-mbps", 10)
        time.sleep(max(0, net.genesis + 1 - time.time()))
        block = os.urandom(8_000_000)
        root = net.supply(0, block)
        net.supply(2, block)

        net.kill(0, signal.SIGTERM)
        os.truncate(f"{net.disk(0)}/{min(net.segments(0))}", 1_000_000 if has_trigger else 0)
        assert net.start(0, "--max-up-mbps", 10)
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

        net.kill(2, signal.SIGTERM)
        shutil.rmtree(net.disk(2))
        assert net.start(2, "--max-up-mbps", 10)
        answer = net.get(0, root, 20_000)
        print(
            "after the next disk is wiped, a get says:",
            answer if isinstance(answer, str) else "the block",
        )
        return answer == block


conclude(trial)
