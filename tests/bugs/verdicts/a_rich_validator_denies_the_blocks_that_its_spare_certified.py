"""A validator with 70% of the stake has a spare, on a chain that names its proposers. Its host is
cut off, and the spare takes over and signs receipts. The host returns, and the spare is stopped.
The validator is ready, but denies the headers of those certified blocks and lists their slots as
empty, though all three peers list them.

Promise: a ready node denies no certified block (P3, P8, U61).

Cause: `would_know` in `Keeper::support` (custody/src/keeper/judging.rs) holds that a node which is
a quorum has signed every certificate of its running time. But its twin may have.

With --control the host is told the proposers of those slots."""

import os
import signal
import time

from shared import ask, asking, crowd, stream_end

CUT = range(12, 30)


def trial(has_trigger):
    flags = ["--slot-ms", 1000, "--told-slots", "--told-proposers"]
    with crowd.Network(4, *flags, stakes=[7, 1, 1, 1]) as net:
        spare, up, roots = net.add(0), list(net.nodes), {}
        net.start(*up)
        for slot in range(1, 60):
            if slot == 3:
                net.ready(up)
                net.start(spare)
                up.append(spare)
            elif slot == CUT.start:
                crowd.split([0])
            elif slot == CUT.stop:
                crowd.heal()
            elif slot == CUT.stop + 8:
                net.kill(up.pop(), how=signal.SIGTERM)
            net.advance(slot, up[1:] if slot in CUT and has_trigger else up, 1)
            if slot in CUT[-6:-3]:
                roots[slot] = net.publish(1, slot, os.urandom(2000))
            time.sleep(1)
        net.ready([0])
        seen = {slot: ask(net, 0, slot, root) for slot, root in roots.items()}
        for slot, root in roots.items():
            crowd.say(slot, seen[slot], net.custody(0, root), "chunks,", stream_end(net, 0, slot))
        return not any(map(asking.is_denial, seen.values()))


crowd.conclude(trial)
