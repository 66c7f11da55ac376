"""A chain passes 20 certificates from its peers to POST /v1/certificates/verify. Each has a
true header and receipts, and 4 MB of nested lists for its `margin`. One alone makes the node grow
by 280 MB, and each thread that decodes one keeps as much.

Promise: the API's memory for bodies is bounded (docs/operating.md). This node has 32 MB for them,
and must not grow by over ten times that.

Cause: `AnyCertificate` (types/src/aggregate.rs) is an untagged enum, so `parse`
(node/src/http/certificates.rs) first builds a tree of the whole body. `outline` counts only the
receipts.

In the control the 4 MB are one string.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from steps import Network, certify, conclude

LIMIT_MB = 320


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.set("max_block_bytes", 4_000_000)
        net.start_all()
        net.reach(1)
        _, certificate = certify(net, 0, 1)

        def peak_mb():
            status = Path(f"/proc/{net.process[1].pid}/status").read_text()
            return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1000

        lists = ",".join(["[" * 50 + "0" + "]" * 50] * 39_000)
        margin = f"[{lists}]" if has_trigger else f'"{lists}"'
        body = json.dumps(certificate | {"margin": None}).replace("null", margin).encode()
        before = peak_mb()
        with ThreadPoolExecutor(4) as pool:
            answers = pool.map(lambda _: net.call(1, "/v1/certificates/verify", body), range(20))
            statuses = {status for status, _ in answers}
        print(f"they got {statuses}; the node's peak went from {before} to {peak_mb()} MB")
        return peak_mb() - before < LIMIT_MB


conclude(trial)
