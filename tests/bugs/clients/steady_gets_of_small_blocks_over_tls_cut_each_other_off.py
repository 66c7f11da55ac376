"""A chain asks its sentry for 160 blocks of 400 kB at once, over TLS on a link of 16 Mbps. That is
twice the memory for answers. Those that do not fit may be refused, but no steady reader is cut off.

The control asks for 40 at a time.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from doors import TLS_PORT, Swell, cap_tls_link, tls_flags, tls_link_bytes
from nodes import Network, conclude

BLOCKS, BYTES, MBPS = 160, 400_000, 16


def trial(has_trigger):
    with Network(1, "--told-slots", "--max-block-bytes", str(BYTES)) as net:
        assert net.start(0, *tls_flags(net.folder))
        net.ready(net.nodes)
        roots = []
        for slot in range(1, BLOCKS + 1):
            net.advance(slot)
            roots.append(net.publish(0, slot, os.urandom(BYTES), ""))
        cap_tls_link(MBPS)
        address, token = f"https://127.0.0.1:{TLS_PORT}", f"{net.homes[0]}/token"
        node = Swell(address, token, ca_file=f"{net.folder}/tls.crt", patience_s=60)
        deadline = time.monotonic() + 200

        def get(root):
            while time.monotonic() < deadline:
                try:
                    return len(node.get(root, 60_000))
                except Exception:
                    time.sleep(1)

        with ThreadPoolExecutor(BLOCKS if has_trigger else 40) as pool:
            got = list(pool.map(get, roots)).count(BYTES)
        ratio = tls_link_bytes() / (BLOCKS * BYTES)
        print(f"{got} of {BLOCKS} blocks came, and the link carried {ratio:.2f} times their bytes")
        return got == BLOCKS and ratio < 1.2


conclude(trial)
