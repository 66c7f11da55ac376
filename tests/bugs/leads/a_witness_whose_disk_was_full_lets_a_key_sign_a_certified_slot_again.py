"""Node 1 certifies node 0's block of slot 5. Another writer then keeps its disk full, and the block
expires. It deletes the header, though it could not write its witness record. Both nodes restart,
node 0 with a new disk, and their chains replay. Node 1 answers as a complete witness, and node 0
signs other bytes for slot 5.

With --control the disk never fills."""

import contextlib
import os
import signal
import threading
import time

from rig import Network, conclude, happens, small_disk


def hog(path, stop):
    """Takes all room as soon as it is free, as a runaway log would."""
    end = time.monotonic() + 90
    with open(path, "ab", buffering=0) as junk:
        while not stop.is_set() and time.monotonic() < end:
            try:
                junk.write(bytes(1 << 20))
            except OSError:
                time.sleep(0.0005)


def trial(has_trigger):
    with (
        Network(
            2, "--told-slots", "--slot-ms", 100, "--retained-slots", 100, "--schedule", 0
        ) as net,
        small_disk(net, 1, 16) as leave,
        contextlib.ExitStack() as later,
    ):
        assert all(net.start(node) for node in net.nodes)
        net.advance(5)
        net.ready(net.nodes)
        first = net.publish(0, 5, os.urandom(100_000))
        print("first header: ", net.call(1, f"/v1/blocks/{first}/header")[1])
        time.sleep(3)
        stop = threading.Event()
        writer = threading.Thread(
            target=lambda: has_trigger and hog(f"{net.disk(1)}/junk", stop), daemon=True
        )
        writer.start()
        later.callback(writer.join)
        later.callback(stop.set)
        for slot in range(6, 160):
            net.advance(slot)
            time.sleep(0.1)
        happens(lambda: not net.segments(1), 20)
        print(
            "the witness has",
            {
                it: os.path.getsize(f"{net.disk(1)}/{it}")
                for it in os.listdir(net.disk(1))
                if "traces" in it or "custody" in it
            },
        )
        for node in net.nodes:
            net.kill(node, signal.SIGTERM)
        later.close()
        leave(None)
        net.wipe(0)
        assert net.start(1) and net.start(0)
        net.advance(5)
        happens(lambda: net.is_ready(0), 15)
        status, second = net.call(0, "/v1/slots/5/block?wait=dispersed", os.urandom(100_000))
        print(
            "second header:",
            net.call(1, f"/v1/blocks/{second['root']}/header")[1] if status == 200 else second,
        )
        return status != 200


conclude(trial)
