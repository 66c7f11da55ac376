"""In slots of 50 ms a stream may finish up to 59 slots late. Its proposer publishes a small block
in each of the next 50 slots. The stream must then be taken, or refused for a documented reason, and
not with 507 on a sound disk. --control publishes 40."""

import os
import time

from slices import Network, Writer, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 50, "--proposers-per-slot", "all") as network:
        network.start_all(slot=1)
        network.advance(100)
        time.sleep(1)
        writer = Writer(network, 0, 100)
        writer.write(os.urandom(100_000))
        time.sleep(0.5)
        for slot in range(101, 151 if has_trigger else 141):
            network.advance(slot)
            network.publish(0, slot, os.urandom(100), "")
            time.sleep(0.04)
        status, answer = writer.finish()
        print("the stream's end:", status, answer if status != 200 else "")
        return status in (200, 409, 429, 503)


conclude(trial)
