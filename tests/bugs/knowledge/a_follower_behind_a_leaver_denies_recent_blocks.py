"""Validator 4 has left the set, and keeps running. One follower has it and validator 3 as
upstreams, and 3 is down. Another follows a follower of the leaver, which takes no fault at all.
Both hear of blocks only from lists, but neither reads one before it answers. They give 404 for the
header of a block that was certified four slots ago, and an empty list for its slot.

In the control, validator 4 stays in the set."""

import collections
import time

from asking import ask, certify, crowd, is_denial


def trial(has_trigger):
    epochs = [(0, range(5), [0]), (30, range(4 if has_trigger else 5), [0])]
    with crowd.Network(5, "--slot-ms", 200, epochs=epochs) as net:
        net.flags = {node: ["--other-followers", 4] for node in net.nodes}
        mixed, first = net.add_follower(3, 4), net.add_follower(4)
        net.flags[first] += ["--other-followers", 4]
        net.start(*net.nodes, mixed, first)
        net.keys += [net.status(node)["key"] for node in (mixed, first)]
        second = net.add_follower(first)
        net.start(second)
        net.wait_for_slot(60)
        net.kill(3)
        time.sleep(6)
        names = {mixed: "with two upstreams", first: "of the leaver", second: "of a follower"}
        net.ready([0, *names])
        blocks, seen = [], collections.Counter()
        for _ in range(40):
            blocks.append(certify(net, 0))
            for node in names if len(blocks) > 4 else ():
                seen[names[node]] += node != first and is_denial(ask(net, node, *blocks[-5]))
        del seen[names[first]]
        crowd.say("of 36 certified blocks, the followers denied", dict(seen))
        return not seen.total()


crowd.conclude(trial)
