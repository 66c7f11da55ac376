"""A stream's reader that finds the memory for answers in use is cut off, and gets no 429.

Promise: "A request that meets a limit gets 429"; for this limit, "whoever has held some for 2 s is
closed; or 429" (docs/operating.md). A slow reader holds up nobody (the rustdoc of `StreamReader`).
The clients repeat a call while the node is busy, and `read_stream` raises `ConnectionError` if the
node goes away.

Eight clients each take 1.5 s over a block of the largest size. A get beside them is repeated, and
succeeds. A reader beside them fails at once, as if the node had died. The control has four.

Cause: `read_stream` in crates/node/src/http/streams.rs charges for each slice after it has answered
200. It turns `Failure::busy` into an I/O error, which ends the connection, and does not wait.
"""

import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import PORT, Cluster, conclude, swell

SIZE = 8_000_000


def trial(has_trigger):
    flags = ["--told-slots", "--schedule", 0, "--max-block-bytes", SIZE]
    with Cluster(2, *flags) as net, ThreadPoolExecutor(12) as pool:
        net.start_all()
        blocks, roots = {slot: os.urandom(SIZE) for slot in range(1, 10)}, {}
        for slot, block in blocks.items():
            net.advance(slot)
            roots[slot] = net.publish(0, slot, block)
        token = {"Authorization": "Bearer " + (net.homes[1] / "token").read_text().strip()}

        def take(answer):
            while answer.read(SIZE // 100):
                time.sleep(0.015)

        for slot in range(1, 9 if has_trigger else 5):
            connection = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=20)
            connection.request("GET", f"/v1/blocks/{roots[slot]}", headers=token)
            pool.submit(take, connection.getresponse())
        get = pool.submit(net.client(1).get, roots[9])
        command = pool.submit(swell, "read", 9, *net.config(1))
        reader = pool.submit(net.read, 1, 9)
        assert get.result() == blocks[9] and net.is_ready(1), "the get has failed too"
        print("the get succeeds, and the node is ready")
        print("swell read:", command.result().returncode, command.result().stderr.decode().strip())
        print("read_stream:", repr(reader.exception() or reader.result()[1]))
        return not isinstance(reader.exception(), ConnectionError)


conclude(trial)
