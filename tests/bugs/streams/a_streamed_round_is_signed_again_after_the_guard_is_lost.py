"""The file `rounds` keeps a node whose guard is lost from signing a late round twice. A cut-off
validator, whose disk has no room for blocks, streams round 12. It is killed, its guard is damaged,
and its chain goes through the height's rounds again. It must not sign other bytes in round 12.
--control publishes the first block at /block instead of streaming it."""

import os
import resource
import signal
import time

from slices import Network, Writer, conclude, cut


def trial(has_trigger):
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    with Network(4, "--rounds-per-height", 100) as network:
        network.start_all(slot=100)
        network.name(100, 1)
        network.publish(1, 100, os.urandom(100_000))
        network.advance(200)
        time.sleep(4)
        cut(0)
        # The guard and `rounds` are overwritten in place, so they still work on a full disk.
        resource.prlimit(
            network.process[0].pid, resource.RLIMIT_FSIZE, (32_768, resource.RLIM_INFINITY)
        )
        network.advance(212, [0], proposer=0)
        if has_trigger:
            writer = Writer(network, 0, 212, "")
            for _ in range(3):
                writer.write(os.urandom(20_000))
                time.sleep(0.3)
            status, first = writer.finish()
        else:
            status, first = network.call(0, "/v1/slots/212/block", os.urandom(60_000))
        if status != 200:
            print("the first block was refused:", first)
            return True
        print("first header: ", network.call(0, f"/v1/blocks/{first['root']}/header")[1])
        network.kill(0)
        with open(f"{network.homes[0]}/data/guard", "r+b") as guard:
            guard.write(bytes(5 * 4096))
        cut(0, False)
        network.start(0)
        network.advance(200, proposer=0)
        network.ready([0])
        print("round 0:", network.call(0, "/v1/slots/200/block", os.urandom(1000))[1].get("error"))
        network.advance(212, proposer=0)
        status, second = network.call(0, "/v1/slots/212/block", os.urandom(60_000))
        print(
            "second header:",
            network.call(0, f"/v1/blocks/{second['root']}/header")[1] if status == 200 else second,
        )
        return status != 200


conclude(trial)
