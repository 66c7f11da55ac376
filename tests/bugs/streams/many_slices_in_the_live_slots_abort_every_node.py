"""Every slice of a live slot takes one of 65,536 aliases, and nothing bounds their sum. All
validators propose, the chain tells its slots, and it runs far slower than its estimate. Each
validator streams a few bytes every 20 ms, four slots at a time. No node may abort. It takes about
ten minutes, and four free cores. --control has an estimate of 1 s, so that few slots are live."""

import os
import time

from slices import Network, Reader, Writer, conclude

COUNT, STEP_S, STEPS = int(os.environ.get("COUNT", 6)), 22, 29


def trial(has_trigger):
    with Network(
        COUNT,
        "--told-slots",
        "--slot-ms",
        50 if has_trigger else 1000,
        "--proposers-per-slot",
        "all",
    ) as network:
        network.start_all("--coding-threads", 1, "--tick-us", 10_000, slot=1)
        network.advance(59 if has_trigger else 1)
        began, slices = time.monotonic(), 0
        for step in range(STEPS):
            first = 1 + 4 * step
            if not has_trigger:
                network.advance(first + 1)
            writers = [
                Writer(network, node, first + it, "") for node in network.nodes for it in range(4)
            ]
            end, reader = time.monotonic() + STEP_S, Reader(network, 1, first, 0)
            while time.monotonic() < end:
                for writer in writers:
                    try:
                        writer.write(os.urandom(20))
                    except OSError:
                        pass
                time.sleep(0.02)
            statuses = [writer.finish()[0] for writer in writers]
            ended = {
                node: process.poll()
                for node, process in network.process.items()
                if process.poll() is not None
            }
            slices += len(reader.slices) * len(writers)
            print(
                f"{time.monotonic() - began:.0f} s: about {slices} slices; {statuses.count(200)} of"
                f" {len(statuses)} streams became blocks; nodes that have ended: {ended}"
            )
            if ended:
                print(network.log(min(ended))[-400:])
                return False
        return True


conclude(trial)
