"""A chain supplies 40 blocks of 16 MB to its sentry at once, over TLS on a link of 200 Mbps.

The link carries them in 26 s. Each caller keeps trying for 80 s. The control supplies 12 at a time.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from doors import TLS_PORT, Swell, cap_tls_link, tls_flags, tls_link_bytes
from nodes import Network, conclude

BLOCKS, SECONDS, MBPS = 40, 80, 200


def trial(has_trigger):
    with Network(2, "--told-slots", "--schedule", "0") as net:
        assert net.start(0, *tls_flags(net.folder)) and net.start(1)
        net.ready(net.nodes)
        net.advance(1)
        blocks = [os.urandom(16_000_000) for _ in range(BLOCKS)]
        cap_tls_link(MBPS)
        node = Swell(
            f"https://127.0.0.1:{TLS_PORT}",
            f"{net.homes[0]}/token",
            ca_file=f"{net.folder}/tls.crt",
            patience_s=5,
        )
        began = time.monotonic()

        def supply(block):
            while time.monotonic() < began + SECONDS:
                try:
                    node.supply(block)
                    return time.monotonic() - began
                except Exception:
                    time.sleep(0.1)

        with ThreadPoolExecutor(BLOCKS if has_trigger else 12) as pool:
            times = sorted(
                round(took, 1) for took in pool.map(supply, blocks) if took and took < SECONDS
            )
        print(f"{len(times)} of {BLOCKS} blocks were supplied in {SECONDS} s, at {times}")
        print(f"the link carried {tls_link_bytes() / 1e6:.0f} MB, for {BLOCKS * 16} MB of blocks")
        print(
            "shed:",
            {
                why: count
                for why, count in net.call(0, "/v1/status")[1]["counters"]["shed"].items()
                if count
            },
        )
        return len(times) == BLOCKS


conclude(trial)
