"""Python's `stream` is given a reader that decodes a file, from `codecs.getreader`. Reading it, or
iterating over it, gives the block. The node signs and certifies the undecoded file instead.

With --nonblocking the source is a pipe that does not block, and its builder pauses. The node signs
the bytes so far as the whole block. Both calls succeed, and use up the slot.

Promise: `stream` publishes the block that its parts make.

Cause: `parts_of` (clients/python/swell_client/_http.py) prefers `read1`, which a wrapper passes on
to the file beneath it. And it takes an empty `read1` for the end, though that may mean "not yet".

In the control the reader is iterated over, and the pipe blocks.
"""

import codecs
import io
import os
import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "connectors"))
from cluster import Cluster, conclude  # noqa: E402

BLOCK = os.urandom(20_000)


def decoder(has_trigger):
    reader = codecs.getreader("hex")(io.BytesIO(BLOCK.hex().encode()))
    return reader if has_trigger else (part for part in reader)


def pipe(has_trigger):
    reader, writer = os.pipe()
    os.set_blocking(reader, not has_trigger)
    os.write(writer, BLOCK[:1000])
    threading.Timer(1, lambda: (os.write(writer, BLOCK[1000:]), os.close(writer))).start()
    return open(reader, "rb", closefd=False)


def trial(has_trigger):
    with Cluster(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        net.advance(1)
        source = (pipe if "--nonblocking" in sys.argv else decoder)(has_trigger)
        try:
            root = net.client(0).stream(1, source)["root"]
        except (BlockingIOError, TypeError, ValueError) as error:
            assert has_trigger
            print("the source is refused:", error)
            return True
        signed = net.client(1).get(root)
        print(f"the block has {len(BLOCK)} bytes, and {len(signed)} were certified")
        return signed == BLOCK


conclude(trial)
