#!/usr/bin/env python3
"""A chain passes 30 binary certificates of 1 MB from its peers to POST /v1/certificates/verify, at
the same moment. Each has 10,000 receipts for the one chunk 65535. The node has 32 MB for bodies,
and must not grow by over ten times that. In the control the chunk is number 0."""

import contextlib
import http.client
import re
import time

from nodes import PORT, Network, conclude

COUNT, LIMIT_MB = 30, 320


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def trial(has_trigger):
    with Network(
        2, "--told-slots", "--schedule", 0, "--max-block-bytes", 1_000_000, bls=False
    ) as net:
        net.start_all()
        net.each(lambda node: net.tell(node, 1))
        status, true = net.certificate(0, net.publish(0, 1, b"a block"), format="binary")
        assert status == 200 and true[-100] == 1, "this is not a certificate with one receipt"
        receipt = (
            true[-99:-67] + b"\x02" + varint(65535 if has_trigger else 0) + b"\x01" + true[-64:]
        )
        body = true[:-100] + varint(10_000) + receipt * 10_000

        def peak_mb():
            return (
                int(
                    re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{net.process[1].pid}/status").read())[
                        1
                    ]
                )
                // 1024
            )

        before, statuses = peak_mb(), set()
        connections = [
            http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=60) for _ in range(COUNT)
        ]
        for connection in connections:
            headers = {"Authorization": "Bearer " + net.tokens[1], "Content-Length": len(body)}
            with contextlib.suppress(OSError):
                connection.request(
                    "POST", "/v1/certificates/verify?format=binary", body[:-1], headers
                )
        time.sleep(0.3)
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.send(body[-1:])
        for connection in connections:
            with contextlib.suppress(OSError, http.client.HTTPException):
                statuses.add(connection.getresponse().status)
        print(
            f"{COUNT * len(body) // 10**6} MB of certificates got {statuses}; the node's peak went"
            f" from {before} to {peak_mb()} MB"
        )
        return peak_mb() - before < LIMIT_MB


conclude(trial)
