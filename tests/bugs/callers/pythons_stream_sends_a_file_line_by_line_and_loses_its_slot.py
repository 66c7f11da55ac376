"""Python's `stream` of a file or a pipe sends each line as a chunk of its own.

The earlier client left the body to `http.client`, which reads a file 8 kB at a time. `send_parts`
iterates over it instead, with several system calls for each line. Protobuf has a newline byte in
front of each first field, so a block of 16 MB that took 0.2 s now takes about 8 s. Its slot ends
meanwhile, and can have no other block. A pipe with no newline is not sent at all before its end.

In the control the caller cuts the file into parts of 8 kB.
"""

import io
import os
import time

from callers import Cluster, Refused, conclude


def trial(has_trigger):
    with Cluster(2, "--slot-ms", 1000, "--schedule", 0) as net:
        net.start_all()
        time.sleep(4)
        file = io.BytesIO(b"".join(b"\n\x20" + os.urandom(32) for _ in range(470_000)))
        parts = file if has_trigger else iter(lambda: file.read(8192), b"")
        began = time.monotonic()
        try:
            net.client(0).stream(net.status(0)["slot"], parts, dispersed=False)
        except Refused as refusal:
            print(refusal)
            assert refusal.error == "wrong_time"
            return False
        finally:
            print(f"it took {time.monotonic() - began:.1f} s")
        return True


conclude(trial)
