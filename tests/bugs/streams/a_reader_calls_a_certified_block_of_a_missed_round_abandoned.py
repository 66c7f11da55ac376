"""A validator is down for one round of a chain that names its proposers. It returns, becomes ready
and holds that round's block. Its reader must not say that the slot has no block. --control does not
stop the validator."""

import os
import time

from slices import Network, Reader, Writer, conclude


def trial(has_trigger):
    with Network(4, "--rounds-per-height", 100) as network:
        network.start_all(slot=100)
        if has_trigger:
            network.kill(3)
        network.advance(200, [0, 1, 2] if has_trigger else None, proposer=0)
        writer = Writer(network, 0, 200)
        for _ in range(3):
            writer.write(os.urandom(100_000))
            time.sleep(0.2)
        status, answer = writer.finish()
        assert status == 200 and answer["certificate"], answer
        if has_trigger:
            network.start(3)
        for height in (3, 4, 5):
            network.advance(100 * height, proposer=1)
            network.publish(1, 100 * height, os.urandom(1000))
        network.ready([3])
        time.sleep(10)
        print(
            "a get by root at node 3 gives the block:",
            network.get(3, answer["root"], 12_000) == writer.block,
        )
        ends = [Reader(network, 3, 200, proposer, 5000).wait() for proposer in (None, 0)]
        status, listing = network.call(3, "/v1/slots/200/blocks")
        print("its readers of the slot, without and with the proposer's key:", *ends)
        print("its list of the slot's blocks:", status, listing)
        return all(end["verdict"] not in ("abandoned", "expired") for end in ends)


conclude(trial)
