"""The chain names its proposers. A joiner restarts in its epoch's first slot, and the chain waits.

The joiner is ready. For as long as the chain stands still, it says that the certified block of the
slot before has no header, and lists that slot as empty. It gave both before its restart.

Promise: a slot's list gives 503 while the node may have missed a header, and after a restart only
the current round's proposer must be named again (docs/embedding.md).
Likely cause: the joiner saved no chunk, and so no header. `Keeper::judge`
(custody/src/keeper/judging.rs) settles the listed header as `is_for_others`, and `doubts` leaves
out live slots.

In the control the joiner does not restart.
"""

import os
import time

from runbook import Network, conclude, walk


def name_proposer(net, slot):
    for node in net.process:
        assert net.call(node, f"/v1/slots/{slot}/proposer", {"key": net.keys[0]})[0] == 204


def trial(has_trigger):
    with Network(4, "--told-slots", "--told-proposers", "--slot-ms", 200) as net:
        net.start_all()
        joiner = net.join()
        net.change_roster("--add", net.entry(joiner), "--at-slot", 10)
        net.start(joiner)
        walk(net, range(1, 10))
        name_proposer(net, 9)
        root = net.publish(0, 9, os.urandom(200_000))
        net.reach(10)
        time.sleep(4)
        assert net.header(joiner, root) == 9, "the joiner never had the header"
        if has_trigger:
            net.stop(joiner)
            net.start(joiner)
            net.reach(10)
        name_proposer(net, 10)
        net.ready(joiner)
        time.sleep(8)
        header, listed = net.header(joiner, root), net.listed(joiner, 9)
        print(f"the header is {header}, and the list {listed}")
        return header != "missing" and listed != []


conclude(trial)
