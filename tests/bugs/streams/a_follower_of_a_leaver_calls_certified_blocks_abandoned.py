"""A follower's upstream leaves the validator set, and keeps running, as it should. The follower is
restarted. Its reader must not then say of certified blocks that their slots have none. --control
keeps the upstream in the set."""

import os
import time

from slices import Network, Reader, conclude


def trial(has_trigger):
    with Network(5, "--told-slots", "--schedule", "0") as network:
        follower, roots = network.add_follower(4), {}
        network.start_all(slot=1)
        epoch = network.epoch(3, range(4 if has_trigger else 5), schedule=[0])
        assert all(network.call(node, "/v1/epochs", epoch)[0] == 204 for node in network.nodes)
        time.sleep(3)
        for slot in range(2, 16):
            if slot == 6:
                network.kill(follower)
            if slot == 12:
                network.start(follower)
            network.advance(slot, range(5) if 6 <= slot < 12 else None)
            roots[slot] = network.publish(0, slot, os.urandom(200_000))
            time.sleep(0.5)
        time.sleep(15)
        ends = {
            slot: Reader(network, follower, slot, timeout_ms=3000).wait() for slot in range(2, 13)
        }
        wrong = [slot for slot, end in ends.items() if end["verdict"] == "abandoned"]
        print("/readyz at the follower:", network.call(follower, "/readyz")[0])
        print("slots with a certified block that it calls abandoned:", wrong)
        for slot in wrong[-1:]:
            print(
                ends[slot],
                "| /header:",
                network.call(follower, f"/v1/blocks/{roots[slot]}/header")[0],
                "| list:",
                network.call(follower, f"/v1/slots/{slot}/blocks"),
            )
            print("its upstream's reader says:", Reader(network, 4, slot).wait()["verdict"])
        return not wrong


conclude(trial)
