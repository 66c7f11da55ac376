#!/usr/bin/env python3
"""A chain passes its peers' certificates to POST /v1/certificates/verify. One peer's has a receipt
that lists the run [0, 65536] 400,000 times, which is under the limit of 4 MB. Meanwhile a get of a
block that the node holds, with a timeout of 100 ms, must end within 0.6 s. The control's
certificates are as long, with the run [9999, 99]."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import Network, conclude, word


def trial(has_trigger):
    with Network(2, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        net.each(lambda node: net.tell(node, 1))
        status, published = net.insist(0, "/v1/slots/1/block?wait=dispersed", b"a block")
        assert status == 200 and net.get(1, published["root"]) == b"a block"
        certificate = published["certificate"]
        certificate["receipts"][0]["chunks"] = [[0, 65536] if has_trigger else [9999, 99]] * 400_000
        body = json.dumps(certificate, separators=(",", ":")).encode()
        with ThreadPoolExecutor(4) as peers:
            checks, times = (
                [peers.submit(net.call, 1, "/v1/certificates/verify", body) for _ in range(16)],
                [],
            )
            while not all(it.done() for it in checks):
                began = time.monotonic()
                net.get(1, published["root"], timeout_ms=100)
                times.append(round(time.monotonic() - began, 2))
                time.sleep(0.02)
        late = [seconds for seconds in times if seconds > 0.6]
        print(
            "the checks:",
            {word(it.result()) for it in checks},
            f"\n{len(late)} of {len(times)} gets were late; the slowest:",
            sorted(times)[-5:],
        )
        return len(late) < 3


conclude(trial)
