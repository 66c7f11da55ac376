"""The disk fails for half a second during a publish. The status and `store_healthy` show a fault
until the node's next turn, though it saves and confirms every block meanwhile.

With --control the disk fails just as long, but in another validator's turn."""

import os
import re
import time

from disks import SYNCS, Network, conclude, until


def trial(has_trigger):
    # Validator 0 has one turn in 200.
    with Network(4, "--told-slots", "--slot-ms", 500, schedule=[1, 1, 0] + [1] * 197) as net:
        net.trouble(0)
        net.start_all()
        net.advance(1)
        net.publish(1, 1, os.urandom(50_000))
        slot, proposer = (2, 0) if has_trigger else (3, 1)
        net.advance(slot)
        net.trouble(0, SYNCS)
        print("publish:", net.call(proposer, f"/v1/slots/{slot}/block", os.urandom(50_000))[0])
        time.sleep(0.5)
        net.trouble(0)
        for slot in range(4, 144):
            net.advance(slot)
            root = net.publish(1, slot, os.urandom(50_000))
            until(lambda: net.custody(0, root) > 0, 10, "the node does not save again")
            if re.search(rb"^swell_store_healthy 1", net.call(0, "/metrics")[1], re.M):
                return True
            time.sleep(0.5)
        print(
            "after 70 s, and 140 blocks that it has saved, store_healthy is 0:",
            net.call(0, "/v1/status")[1]["store"]["fault"],
        )
        return False


conclude(trial)
