"""Of 132 validators, 70 reach round 1 and certify its block. The other 62 go from round 0 to the
next height. Nothing fails. Most of the 62 then say, and go on saying, that the root has no header,
that the slot had no block, and that its stream was abandoned. Half of their links list that block.

Promise: every node lists a certified block (P60), and gives its header and its stream (U12, U16,
U62). Skipped rounds cost nothing, and need no `set_proposer` (U32).

Cause: `Keeper::doubts` (custody/src/keeper/judging.rs) rules a header out if those who lack it
`reaches_quorum`. In a large set that lets a peer speak for all that it is linked to
(view/reach.rs), even for those that have vouched for the header themselves.

With --control all are told the round.
"""

import collections
import importlib
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "knowledge"))
asking = importlib.import_module("asking")
crowd = asking.crowd


def trial(has_trigger):
    with crowd.Network(132, "--rounds-per-height", 10) as net:
        net.start(*net.nodes)
        net.advance(10, net.nodes, 0)
        net.ready(net.nodes, 90)
        wait = "?wait=dispersed&timeout_ms=30000"
        net.publish(0, 10, os.urandom(2000), wait)
        net.advance(11, net.nodes[:70] if has_trigger else net.nodes, 0)
        root = net.publish(0, 11, os.urandom(2000), wait)
        for slot in range(20, 80, 10):
            net.advance(slot, net.nodes)
            time.sleep(1)

        def look(node):
            return *asking.ask(net, node, 11, root).values(), asking.stream_end(net, node, 11)

        seen = collections.Counter(crowd.each(look, net.nodes[70:]).values())
        crowd.say("header, blocks listed and reader at the 62:", dict(seen))
        return all(end != "abandoned" for *_, end in seen)


crowd.conclude(trial)
