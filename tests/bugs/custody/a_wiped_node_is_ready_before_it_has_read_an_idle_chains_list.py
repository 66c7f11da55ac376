"""Four equal validators, 250 ms apart there and back, with the default retention. All propose in
each slot of 100 ms. The chain is idle, so it publishes empty blocks, and after a minute eight real
ones. Node 3 confirms those.

Node 3 is drained and wiped. It says that it is ready, with nothing to fetch, while it has none of
the real blocks. All its peers are up and linked, and are still sending their lists. With --control
there is no delay."""

import os
import threading
import time

from nodes import PORT, Network, conclude, delay_links, until, within


def trial(has_trigger):
    delay_links(4, 0.125 if has_trigger else 0)
    with Network(4, "--slot-ms", 100, "--proposers-per-slot", "all") as net:

        def start(node):
            return net.start(
                node,
                "--listen",
                f"127.0.0.1:{PORT + 100 + node}",
                "--max-up-mbps",
                20,
                "--max-down-mbps",
                20,
            )

        for node in net.nodes:
            start(node)
        net.ready(net.nodes)
        now, waiting, roots, done = (
            lambda: int((time.time() - net.genesis) / 0.1),
            [],
            [],
            threading.Event(),
        )

        def propose(node):
            last = None
            while not done.wait(0.02):
                if last != (last := now()):
                    block = waiting[-1] if node == 0 and waiting else b""
                    status, answer = net.call(node, f"/v1/slots/{last}/block", block)
                    if status == 200 and block:
                        roots.append(answer["root"])
                        waiting.pop()

        for node in net.nodes:
            threading.Thread(target=propose, args=(node,), daemon=True).start()
        try:
            time.sleep(60)
            waiting.extend(os.urandom(20_000) for _ in range(8))
            until(
                lambda: len(roots) == 8 and all(net.custody(3, root) for root in roots),
                30,
                "node 3 has not confirmed the blocks",
            )
            time.sleep(5)
            assert net.call(3, "/v1/drain", b"")[0] in (200, 202, 204)
            until(lambda: net.call(3, "/v1/drain")[1]["safe_to_wipe"], 30, "the drain does not end")
            net.wipe(3)
            start(3)
            began = time.monotonic()
            if not within(lambda: net.is_ready(3), 90):
                print("node 3 does not say that it is ready")
                return True

            def absent():
                return sum(net.custody(3, root) == 0 for root in roots)

            lacking = absent()
            print(
                f"node 3 is ready after {time.monotonic() - began:.0f} s, and lacks {lacking} of 8"
                f" blocks; its status: {net.call(3, '/v1/status')[1]['custody']}"
            )
            if lacking:
                time.sleep(15)
                print(f"15 s later it lacks {absent()}, and is ready: {net.is_ready(3)}")
            return not lacking
        finally:
            done.set()


conclude(trial)
