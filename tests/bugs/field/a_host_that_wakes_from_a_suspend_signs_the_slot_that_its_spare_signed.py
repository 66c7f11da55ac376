"""The active node's host is suspended for some seconds. Its spare takes over, and publishes a
certified block. The host wakes, and its chain publishes another block for that slot. The node must
refuse.

Control: the same pause, but the monotonic clock goes on, as under SIGSTOP. Needs cc and nft."""

import os
import time

from field import Network, conclude, until


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 1000, "--schedule", "0,1,2,3") as net:
        assert net.start_suspendable(0)
        net.start_all()
        for slot in range(1, 4):
            net.advance(slot)
            net.publish(slot, slot, os.urandom(10_000))
        spare = net.add_spare(0)
        assert net.start(spare)
        net.advance(3, [spare])
        until(
            lambda: b"swell_standby 1" in net.call(spare, "/metrics")[1],
            20,
            "the spare does not stand by",
        )
        time.sleep(3)
        net.ready([0])
        with net.suspended(0, clock_stops=has_trigger):
            net.ready([spare])
            net.advance(4, [1, 2, 3, spare])
            first = net.publish(spare, 4, os.urandom(10_000))
        time.sleep(0.2)
        net.advance(4, [0])
        status, answer = net.call(0, "/v1/slots/4/block", os.urandom(10_000))
        print("the spare's certified block:", first)
        print("the node that woke:", status, answer)
        if status != 200:
            return True
        print("its header:", net.call(0, f"/v1/blocks/{answer['root']}/header"))
        time.sleep(5)
        print("a peer's list:", net.call(1, "/v1/slots/4/blocks"))
        return answer["root"] == first


conclude(trial)
