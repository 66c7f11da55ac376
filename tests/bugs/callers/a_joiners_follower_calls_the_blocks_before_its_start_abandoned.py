"""On a chain with rounds, a joiner and its follower start two heights before the joiner's set.

Both have every retained set, and nothing fails. Once both are ready, the follower says that a
certified block from before their start has no header, that its slot is empty, and that its stream
was abandoned. Only a broken stream may be called so. The joiner itself answers 503 for that slot,
and its reader waits. Both go on so until somebody gets the block by its root.

`Keeper::judge` settles a header of a set that the joiner is not in without accepting it, however
many list it. So it stays in doubt, and `end_of_list` tells the follower that a list without it is
whole. In the control both are also told the proposers of the earlier rounds.
"""

import time

from callers import Cluster, ask, certify, conclude, give_set


def trial(has_trigger):
    with Cluster(5, "--rounds-per-height", 10) as net:

        def give_sets(nodes):
            give_set(net, nodes, 10, range(4), told_proposers=True)
            give_set(net, nodes, 100, range(5), told_proposers=True)

        old, new, roots = range(4), [4, net.add_follower(4)], {}
        for node in old:
            net.start(node)
        give_sets(old)
        net.advance(10)
        net.ready(*old)
        for slot in range(10, 200, 10):
            if slot == 80:
                for node in new:
                    net.start(node)
                give_sets(new)
                for earlier in [] if has_trigger else roots:
                    net.advance(earlier, new, 0)
            roots[slot] = certify(net, slot)
        net.ready(*new)
        time.sleep(13)
        return all([ask(net, node, 50, roots[50])["reader"] == "available" for node in new])


conclude(trial)
