"""Validator 0 has a hot spare. The active process streams a part of its block, which a reader at
another validator gets, and is killed.

The spare takes over within the same 6 s slot, and signs another block there. The honest key has now
contradicted its signed slices. The reader that has had them is told `contradicted`, which is meant
for a proposer that lies.

With --control there is no spare, and the same process is started again."""

import http.client
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import PORT, Network, conclude, happens, until


def trial(has_trigger):
    with ThreadPoolExecutor() as pool, Network(4, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        successor = net.add_spare(0) if has_trigger else 0
        if has_trigger:
            net.start(successor)
            until(lambda: net.stands_by(successor), 20, "the spare does not stand by")
        slot = net.slot() + 2

        def read(timeout_ms=300):
            stream = net.call(1, f"/v1/slots/{slot}/stream?timeout_ms={timeout_ms}")[1]
            at = stream.rindex(b'{"verdict"')
            return at, json.loads(stream[at:])

        net.wait_for_slot(slot)
        reader = pool.submit(read, 12_000)
        writer = http.client.HTTPConnection("127.0.0.1", PORT)
        writer.putrequest("POST", f"/v1/slots/{slot}/stream")
        for header in (net.headers(0) | {"Transfer-Encoding": "chunked"}).items():
            writer.putheader(*header)
        writer.endheaders()
        writer.send(b"%x\r\n%s\r\n" % (800_000, os.urandom(800_000)))
        until(lambda: read()[0] > 100_000, 3, "no slice has come")
        net.kill(0)
        if not has_trigger:
            net.start(0)
        happens(lambda: net.is_ready(successor), 9)
        root, said = net.offer(successor, slot, os.urandom(100_000), "?wait=dispersed")
        print(
            f"another block for slot {slot}, {time.time() - net.genesis - 6 * slot:.1f} s into it:"
            f" {said} {root}"
        )
        print("the reader at validator 1 gets {} bytes, and then {}".format(*reader.result()))
        return root is None


conclude(trial)
