"""A node whose data directory is replaced by another key's signs nothing. Here that happens while a
stream is open, 2 s before its end. --control publishes the block at /block instead."""

import os
import shutil
import time

from slices import Network, Writer, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "0") as network:
        network.start_all(slot=1)
        network.publish(0, 1, os.urandom(1000))
        network.advance(2)
        if has_trigger:
            writer = Writer(network, 0, 2, "")
            writer.write(os.urandom(100_000))
        time.sleep(1)
        disk = f"{network.homes[0]}/data"
        shutil.copytree(f"{network.homes[1]}/data", disk + ".other")
        os.rename(disk, disk + ".old")
        os.rename(disk + ".other", disk)
        time.sleep(2)
        print("the node's fault:", network.call(0, "/v1/status")[1]["store"]["fault"])
        status, answer = (
            writer.finish()
            if has_trigger
            else network.call(0, "/v1/slots/2/block", os.urandom(100_000))
        )
        time.sleep(1)
        signed = network.call(1, "/v1/slots/2/blocks")[1].get("blocks")
        print(status, answer, "| headers at a peer:", signed)
        return status != 200 and not signed


conclude(trial)
