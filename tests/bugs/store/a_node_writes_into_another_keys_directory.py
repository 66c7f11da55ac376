"""A running node's directory is exchanged for another validator's. The node overwrites files in it,
though it must write nothing.

The chain tells the next slot just after the exchange. With --control the directory is only put
beside the node's."""

import os
import signal
import time

from disks import Network, conclude


def contents(folder):
    return {name: open(f"{folder}/{name}", "rb").read() for name in os.listdir(folder)}


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 500, "--schedule", 1) as net:
        net.start_all()
        net.advance(1)
        net.publish(1, 1, os.urandom(50_000))
        time.sleep(1.5)
        net.kill(3, signal.SIGTERM)
        own, others, changed = net.disk(0), net.disk(3), set()
        before = contents(others)
        for slot in range(2, 7):
            if has_trigger:
                os.rename(own, own + ".aside")
            place = own if has_trigger else own + ".beside"
            os.rename(others, place)
            net.advance(slot, [0, 1, 2])
            time.sleep(1)
            changed |= {name for name, _ in contents(place).items() ^ before.items()}
            if changed:
                print("files of the other validator that were changed:", sorted(changed))
                return False
            os.rename(place, others)
            if has_trigger:
                os.rename(own + ".aside", own)
            time.sleep(1.1)
        return True


conclude(trial)
