"""A partition parts 136 equal validators into 37% and 63%, so the chain stands still in one slot.
Its proposer is among the 37%, and gets a certificate there. Its host dies, and its operator starts
the key on a new disk among the 63%. They are no quorum, and every signer is honest and has its
disk. So the key must not sign that slot again, and among 128 it does not.

The control has 128 validators, in the same shares."""

import os
import time

from crowd import Network, conclude, heal, say, split


def trial(is_large):
    count = 136 if is_large else 128
    with Network(count, "--told-slots", schedule=[0]) as net:
        net.start(*net.nodes)
        net.advance(1, net.nodes)
        net.ready(net.nodes)
        net.advance(5, net.nodes)
        net.publish(0, 5, os.urandom(2000), "?wait=dispersed&timeout_ms=20000")
        split(net.nodes[: count * 37 // 100])
        time.sleep(8)
        net.advance(6, net.nodes)
        status, first = net.call(
            0, "/v1/slots/6/block?wait=dispersed&timeout_ms=30000", os.urandom(2000)
        )
        assert status == 200, first
        say("slot 6 is signed and certified for", first["root"])
        net.kill(0)
        time.sleep(5)
        new = net.add(0)
        net.start(new)
        net.advance(6, [new])
        # A waiting `publish` slows the node's dials, so its chain waits until it is ready.
        end = time.monotonic() + 60
        time.sleep(20)
        while time.monotonic() < end and not net.is_ready(new):
            time.sleep(0.5)
        end, other = time.monotonic() + 30, os.urandom(2000)
        while time.monotonic() < end:
            status, second = net.call(new, "/v1/slots/6/block", other)
            if status == 200:
                break
            time.sleep(0.5)
        say("the new disk answers", status, second)
        heal()
        if status == 200:
            time.sleep(15)
            say(
                "after the partition a peer lists",
                net.call(1, "/v1/slots/6/blocks")[1].get("blocks"),
            )
        return status != 200


conclude(trial)
