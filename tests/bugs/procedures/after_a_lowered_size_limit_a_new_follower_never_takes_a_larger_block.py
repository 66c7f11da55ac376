"""A block of 1.5 MB is certified. `max_block_bytes` is then lowered to 0.5 MB, and all validators
restart. A new follower of three of them is ready without that block, which they all hold. Its
slot's list, its header and its certificate get `catching_up` there for the whole retention.
A validator with two thirds of the stake does the same after a drain and a wipe.

Promise: U114 (a follower is ready only once it has the retained blocks), P25 and P36. The changelog
says that blocks over a node's size limit are listed and certified like any other.
Cause: `Keeper::judge` (custody/src/keeper/judging.rs) takes an oversized header only with
`Support::IncludesHonest`, which a follower never has, even if all its upstreams vouch for it.

In the control the limit stays.
"""

import os

from network import Network, conclude, until


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0, "--max-block-bytes", 2_000_000) as net:
        net.start_all()
        net.reach(1)
        root = net.publish(0, 1, os.urandom(1_500_000))
        for slot in range(2, 15):
            net.reach(slot)
        net.set("max_block_bytes", 500_000 if has_trigger else 2_000_000)
        for node in net.validators:
            net.stop(node)
        for node in net.validators:
            net.start(node, "--other-followers", 1)
        net.start(follower := net.follower(0, 1, 2))
        net.reach(14)
        net.ready(*net.validators, follower)
        assert [net.listed(node, 1) for node in net.validators] == [[root]] * 4

        def answers():
            return net.custody(follower, root), net.listed(follower, 1), net.header(follower, root)

        is_given = until(lambda: answers()[1:] == ([root], 1), 30)
        print("the follower's chunks, list and header:", said := answers())
        return is_given and said[0] != 0


conclude(trial)
