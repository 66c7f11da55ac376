"""A chain tells its slots faster than `slot_ms`, with the default retention of ten minutes. It has
sets from slots 0, 10 and 30. At slot 150 a disk is replaced, and its node is given the set of the
last 100 slots. So is a new follower of that node. Both are ready, and report no fault.

The follower calls a true certificate of slot 20 forged. It also denies that block's header, lists
an empty slot, and tells a reader `abandoned`. With --validators there is no follower. Three disks
of four are replaced in turn, and those validators call the certificate forged.

Promise: a certificate is judged only by its slot's set, and a node that lacks a set denies no
header (U12, U16, U18). An empty disk never costs a right answer (B12, B13).

Cause: `UnknownSets::on_chain` (custody/src/view/unknown_sets.rs) names the node's own past sets,
and is silent on the gap that it knows of as `lacked_past`. Its peers take that list for whole, so
`shared_from` reaches back over the gap.

With --control the new disks are given both sets.
"""

import sys
import time

from steps import Network, certify, conclude, give, new_set, verify, walk

OPEN = ("--other-followers", 1)


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all(*OPEN)
        stakes = dict.fromkeys(net.validators, 1)
        sets = [new_set(net, 10, stakes, schedule=[1]), new_set(net, 30, stakes, schedule=[2])]
        give(net, net.validators, *sets)
        walk(net, range(1, 3))
        certify(net, 0, 2)
        walk(net, range(3, 21))
        root, certificate = certify(net, 1, 20)
        walk(net, range(21, 151))

        def begin(node, sets):
            net.start(node, *OPEN)
            give(net, [node], *sets)
            net.reach(150)
            net.ready(node)
            time.sleep(3)

        for node in (1, 2, 3) if "--validators" in sys.argv else (3,):
            net.stop(node)
            net.wipe(node)
            begin(node, sets[1:] if has_trigger else sets)
        if "--validators" not in sys.argv:
            node = net.follower(3)
            begin(node, sets[1:])
        walk(net, range(151, 155))
        time.sleep(3)
        assert verify(net, 0, certificate) == "true"
        said = [verify(net, node, certificate), net.header(node, root)]
        said += [net.listed(node, 20), net.read(node, 20)]
        print("verifying, header, list and reader:", said)
        return not any(it in ("bad_certificate", "missing", [], "abandoned") for it in said)


conclude(trial)
