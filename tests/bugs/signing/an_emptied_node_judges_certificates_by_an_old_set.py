"""The chain changes the stakes at slot 10. Node 3 then comes back with an empty disk, and has heard
no peer yet.

It is not ready, and a get there says "ask again". But /v1/certificates/verify answers by the roster
file's old set. It calls a true certificate forged, and says that a certificate with under a third
of the stake has two thirds.

With --control the node keeps its disk."""

import os
import time

from nodes import Network, conclude, cut, word


def trial(has_trigger):
    with Network(5, "--told-slots", members=dict.fromkeys(range(4), 1), schedule=[0]) as net:
        net.start_all()
        net.give(net.epoch(10, {0: 1, 1: 1, 2: 1, 3: 1, 4: 8}, schedule=[0]), net.nodes)
        net.advance(10)
        net.ready(net.nodes)
        events = [net.events(node) for node in (1, 2, 3)]
        published = net.publish(0, 10, os.urandom(100_000))
        status, true = net.call(
            0, f"/v1/blocks/{published['root']}/certificate?threshold=two_thirds"
        )
        assert status == 200, true
        time.sleep(1)
        # The receipts that the three small validators have given their own clients: 3 of the 12
        # stake.
        receipts = [
            [event["receipt"] for event in seen if event["type"] == "custody"][-1]
            for seen in events
        ]
        short = {"header": published["certificate"]["header"], "margin": 0, "receipts": receipts}

        def verify(node, certificate):
            status, answer = net.call(node, "/v1/certificates/verify", certificate)
            return (
                f"200 {answer['threshold']}, {answer['signed_stake']} of {answer['total_stake']}"
                if status == 200
                else word(status, answer)
            )

        before = verify(3, true), verify(3, short)
        print("before: the true certificate: {}; the short one: {}".format(*before))
        assert before[0].startswith("200") and before[1].startswith("422")
        net.kill(3)
        if has_trigger:
            net.wipe(3)
        cut([3])
        net.start(3)
        net.advance(10, [3])
        time.sleep(1)
        print("ready:", net.is_ready(3), "- a get of an unknown root:", net.get(3, "ab" * 32, 200))
        after = verify(3, true), verify(3, short)
        print("after:  the true certificate: {}; the short one: {}".format(*after))
        return not after[0].startswith("422") and not after[1].startswith("200")


conclude(trial)
