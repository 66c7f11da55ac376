"""/readyz says 200 at a node that can sign nothing because its guard does not read, and at one
whose custody does not read.

With --control every read works."""

import os
import signal
import time

from disks import READS, Network, conclude


def is_honest(file, has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 500, "--schedule", 0) as net:
        net.trouble(0)
        net.start_all()
        net.advance(1)
        root = net.supply(0, os.urandom(50_000))
        net.kill(0, signal.SIGTERM)
        net.trouble(0, READS if has_trigger else 0, file)
        assert net.start(0)
        lies = 0
        for slot in range(2, 22):
            net.advance(slot)
            time.sleep(0.5)
            published = net.call(0, f"/v1/slots/{slot}/block", os.urandom(1000))[0]
            chunk = net.call(0, f"/v1/blocks/{root}/chunks/0")[0]
            fault = net.call(0, "/v1/status")[1]["store"]["fault"]
            ready = net.call(0, "/readyz")[0]
            lies = lies + 1 if ready == 200 and fault and (published, chunk) != (200, 200) else 0
        print(
            f"reads of '{file}' fail for 10 s: {has_trigger}. /readyz {ready}, publish {published},"
            f" a confirmed chunk {chunk}, fault: {fault}"
        )
        return lies < 6


conclude(lambda has_trigger: all([is_honest(file, has_trigger) for file in ("guard", ".custody")]))
