"""Three of four validators have hot spares. A block is certified, and all nodes stop cleanly. The
spares come up first, at the roster's addresses. They know that they stood by, and neither sign nor
are ready. But they list the block's slot as empty, and call its header *missing*.

Promise: B12, B13, P8 and P60; a denial of a header rests on a quorum that has one of its signers.
Cause: `Keeper::is_vouched_for` (custody/src/keeper/repairing/doubts.rs) lets every list count
unless its disk `has_forgotten`, which only an emptied disk has. A disk that stood by while its twin
gave receipts counts as one that remembers, though it has `traces.gap` and a spare's role.

In the control the active nodes come up first.
"""

import time

from network import SWELL, conclude, until
from spares import SLOT, network, run_and_stop, start_at_roster_addresses


def trial(has_trigger):
    with network() as net:
        spares, root = run_and_stop(net, SWELL)
        start_at_roster_addresses(net, first := spares if has_trigger else [0, 1, 2])
        net.reach(SLOT + 1)
        time.sleep(12)

        def answers(nodes):
            return [(net.listed(node, SLOT), net.header(node, root)) for node in nodes]

        print("the lists of the slot, and the header's slot:", said := answers(first))
        if any(listed == [] or header == "missing" for listed, header in said):
            return False
        for node in first:
            net.stop(node)
        start_at_roster_addresses(net, net.validators)
        return until(lambda: answers(net.validators) == [([root], SLOT)] * 4, 40)


conclude(trial)
