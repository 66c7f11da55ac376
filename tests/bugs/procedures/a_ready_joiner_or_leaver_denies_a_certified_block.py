"""A ready joiner before its epoch, or a ready leaver, denies blocks that have been certified.

There is no fault. Blocks are published with `wait=dispersed` on a chain that tells its slots, about
ten a second, and the joiner and the leaver are told every slot too. A few slots after each block,
they list no block for its slot, call its header missing, and tell a reader that it was abandoned.
A second or two later they have it.

Promise: P21, only a broken stream is abandoned; U12 and U16, 503 while a header may have been
missed.
Cause: a node outside the current set gets no live headers. It learns of them only by the routine
comparison of lists, every 1.5 s. But `Keeper::knows_headers` (custody/src/keeper/repairing.rs)
stays true once any comparison has ended, as it does at a member, so `sight_stream`, `list` and
`Custody::header` take the header's absence for knowledge.

In the control both nodes are members of the current set.
"""

import os
import time
from collections import Counter

from network import Network, conclude


def trial(has_trigger):
    with Network(4, "--schedule", 0, "--told-slots") as net:
        net.start_all()
        joiner, leaver = net.join(), 3
        if has_trigger:
            net.change_roster("--remove", net.keys[leaver], "--at-slot", 1)
        net.change_roster("--add", net.entry(joiner), "--at-slot", 1000 if has_trigger else 1)
        net.start(joiner)
        net.reach(1)
        time.sleep(4)
        net.ready(*net.process)
        roots, wrong = {}, Counter()
        for slot in range(2, 50):
            net.reach(slot)
            roots[slot] = net.publish(0, slot, os.urandom(100_000))
            time.sleep(0.1)
            old = slot - 4
            for name, node in (("joiner", joiner), ("leaver", leaver)) if old in roots else ():
                wrong[name, "empty list"] += net.listed(node, old) == []
                wrong[name, "header missing"] += net.header(node, roots[old]) == "missing"
                wrong[name, "abandoned"] += net.read(node, old) == "abandoned"
        print(f"wrong answers about {len(roots) - 4} certified blocks:", dict(wrong))
        print("they are ready:", net.is_ready(joiner), net.is_ready(leaver))
        return not wrong.total()


conclude(trial)
