"""A cut-off validator, whose disk has no room for blocks, signs slot 40. It is killed, and its
guard loses its reservations. The page of roots is intact, but does not read for the first two
seconds. The chain replays from slot 10. The node signs other bytes for slot 40.

With --control the page reads at once."""

import os
import time

from rig import FULL, READS, Network, conclude, cut, happens


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.trouble(0)
        assert all(net.start(node) for node in net.nodes)
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, os.urandom(100_000))
        net.advance(10)
        time.sleep(4)
        cut(0)
        net.trouble(0, FULL)
        net.advance(40, [0])
        first = net.publish(0, 40, os.urandom(60_000), "")
        print("first header: ", net.call(0, f"/v1/blocks/{first}/header")[1])
        net.kill(0)
        with open(f"{net.disk(0)}/guard", "r+b") as guard:
            for page in (0, 1, 3, 4):
                os.pwrite(guard.fileno(), bytes(4096), page * 4096)
        cut(0, False)
        net.trouble(0, READS if has_trigger else 0, "guard", page=2)
        assert net.start(0)
        time.sleep(2)
        net.trouble(0)
        time.sleep(3)
        net.advance(10)
        happens(lambda: net.is_ready(0), 15)
        print("slot 10:", net.call(0, "/v1/slots/10/block", os.urandom(1000))[1].get("error"))
        net.advance(40)
        status, second = net.call(0, "/v1/slots/40/block", os.urandom(60_000))
        print(
            "second header:",
            net.call(0, f"/v1/blocks/{second['root']}/header")[1] if status == 200 else second,
        )
        return status != 200


conclude(trial)
