"""While one of its four upstreams is down, a new follower denies blocks that the others still owe.

A block is certified under a retention of 1,000 slots, which is then lowered to 100. In slot 150,
with one validator stopped, a follower starts. It is ready, calls the block's slot expired, and its
header and its certificate missing. The three upstreams that are up give all three.

Promise: P13, "a retained block is not called expired"; P24, P25, U113 and U114: one upstream that
works is enough. "A block stays owed for the retention under which it was confirmed."
Cause: `was_retention_longer` (custody/src/keeper/judging/prolonged.rs) has a follower believe a
longer term only from all of its upstreams. Until then `judge` settles the header as over, instead
of keeping the slot in doubt.

In the control all four upstreams are up.
"""

import time

from upkeep import Network, conclude, fill, until


def trial(has_trigger):
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", 1000)
    with Network(4, *flags) as net:
        net.start_all()
        root = fill(net, range(1, 6))[3]
        net.set("retained_slots", 100)
        for node in net.validators:
            net.stop(node)
        net.start_all("--other-followers", 1)
        fill(net, range(6, 151))
        if has_trigger:
            net.stop(3)
        follower = net.follower(*net.validators)
        net.start(follower)
        net.reach(150)
        until(lambda: net.is_ready(follower), 15)
        time.sleep(3)

        def answers(node):
            return [net.listed(node, 3), net.header(node, root), net.certificate(node, root)]

        true, given = [[root], 3, "certified"], answers(follower)
        assert answers(1) == true, "the validators do not give the block"
        print("the follower's list, header and certificate:", given)
        if "expired" in given or "missing" in given:
            return False
        if has_trigger:
            net.start(3, "--other-followers", 1)
            net.reach(150)
        return until(lambda: answers(follower) == true, 30)


conclude(trial)
