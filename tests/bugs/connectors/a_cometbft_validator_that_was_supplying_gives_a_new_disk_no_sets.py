#!/usr/bin/env python3
"""A sidecar of examples/cometbft dies while it supplies old payloads to a peer. It starts again on
an empty disk. Its validator does not give it the validator sets, so it is not ready, rejects every
proposal and makes none. If one other validator of the four then stops, the chain halts for good.

Promise (examples/cometbft/README.md): "After either process restarts, it gives those of all
retained slots again". CHANGELOG.md: the example "gets through full or replaced disks".

Cause: `serveArchive` in sidecar.go calls `Supply` within its handler of events, with no deadline.
The client repeats that call at the new process, which says 503 `catching_up` while it lacks the set
of its slot. The sets are given again only at the event `lagged`, which waits behind that call.

The repeated call must come after the new process has learnt the slot. That happens by itself in
some runs; here the validator is paused for a second to make sure.

With --control the supplies are over before the sidecar dies.

It needs Go, or the example's program in COMET.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import cluster
import comet


def trial(has_trigger):
    with comet.Comet(4, "-mb", 0.02, "-pause", "50ms", "-retained", 100) as net:
        net.start(*net.validators)
        cluster.until(lambda: min(net.heights()) >= 140, 180, "the chain is too slow")
        sums = sorted((net.homes[0] / "archive").glob("*.sum"), key=lambda it: it.stat().st_mtime)
        expired, peer = [path.stem for path in sums[:12]], net.client(3)
        with ThreadPoolExecutor(len(expired)) as pool, open(net.homes[0] / "news") as news:
            # A validator that catches up asks for as many at once.
            gets = pool.map(lambda root: peer.fetch(root, 20_000), expired)
            if not has_trigger:
                list(gets)
                time.sleep(2)
            end = time.monotonic() + 20
            while "supplied" not in news.read():
                assert time.monotonic() < end, "validator 0 supplies nothing"
            comet.stop(net.sidecar[0])
            list(gets)
        shutil.rmtree(net.homes[0] / "swell/data")
        net.chain[0].send_signal(signal.SIGSTOP)
        net.start_sidecar(0)
        time.sleep(1)
        net.chain[0].send_signal(signal.SIGCONT)
        is_ready = cluster.wait(lambda: net.client(0).status()["ready"], 25)
        comet.stop(net.chain[3])
        height = max(net.heights())
        goes_on = cluster.wait(lambda: net.height(0) > height + 3, 35)
        print(f"ready: {is_ready}; without validator 3, from {height} to {net.heights()}")
        print(*net.log(0).splitlines()[-4:], sep="\n")
        return goes_on


cluster.conclude(trial)
