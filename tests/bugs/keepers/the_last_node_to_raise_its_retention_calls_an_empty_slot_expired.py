"""Four validators go from a retention of 100 to 1,000, one every 30 slots. The last of them calls
an empty slot expired, which the other three list.

Promise: U16, and one answer at all honest nodes.
Cause: a node's own deletions always counted, though a quorum had kept the slot without it.

In the control all four restart at once.
"""

from steps import certify, conclude, restart, told, until, walk


def trial(has_trigger):
    with told(4, 100, slot_ms=50) as net:
        net.start_all()
        for first in range(1, 150, 10):
            slot, _ = certify(net, range(first, first + 5))
            walk(net, range(slot, first + 9))
        for node in net.validators:
            restart(net, [node] if has_trigger else net.validators, 1000)
            walk(net, range(150 + 30 * node, 180 + 30 * node))
        walk(net, range(270, 400))
        net.ready(*net.validators)
        said = {}

        def agree():
            said.update({it: [net.listed(node, it) for node in range(4)] for it in (100, 120)})
            return all(len({str(it) for it in lists}) == 1 for lists in said.values())

        do_agree = until(agree, 15)
        print("each node's list of some empty slots:", said)
        return do_agree


conclude(trial)
