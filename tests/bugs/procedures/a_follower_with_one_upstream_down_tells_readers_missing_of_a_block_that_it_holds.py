"""The chain names its proposers. A follower starts after a block is certified, while one of its
three upstreams is down. It is ready, and `/custody` lists the block. But every reader of that slot
is told *missing* after 5 s, for as long as that upstream is away. The slot's list says "ask again",
which the known issues describe; the reader's denial they do not.

Promise: P9 (a node never calls a block that it owes *missing*), P10 and P25.
Cause: `Keeper::support` needs all upstreams to accept an unnamed header, so the slot stays
`Age::Disputed`. `patience` (node/src/handle/reader.rs) ends that wait with `StreamEnd::Missing`.

In the control all upstreams are up.
"""

import os

from network import Network, conclude, until


def trial(has_trigger):
    with Network(4, "--told-slots", "--told-proposers", "--slot-ms", 500) as net:
        net.start_all("--other-followers", 1)
        net.reach(1)
        for node in net.validators:
            assert net.call(node, "/v1/slots/1/proposer", {"key": net.keys[1]})[0] == 204
        root = net.publish(1, 1, os.urandom(20_000))
        for slot in range(2, 30):
            net.reach(slot)
        if has_trigger:
            net.stop(0)
        net.start(follower := net.follower(0, 1, 2))
        net.reach(30)
        net.ready(follower)
        print("chunks in the follower's custody:", net.custody(follower, root))
        print("its readers are told", said := [net.read(follower, 1, 10_000) for _ in range(3)])
        if {"missing", "abandoned"} & set(said):
            return False
        if has_trigger:
            net.start(0, "--other-followers", 1)
            net.reach(30)
        return until(lambda: net.read(follower, 1) == "available", 40)


conclude(trial)
