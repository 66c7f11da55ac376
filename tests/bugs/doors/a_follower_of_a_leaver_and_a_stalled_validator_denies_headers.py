"""A follower has two upstreams. One has left the set. The other's chain stalls, so that node is
behind, and says so. For as long as that lasts the follower is ready, and says 404 `missing` of the
header of each block that has just been certified. Asked for its certificate with a short timeout,
it says the same. A follower of the leaver alone gives both.

Promise: a node that may have missed a header says "ask again" (P8).

Cause: `Repairing::is_outside` (custody/src/keeper/repairing/knowledge.rs) counts on an upstream
whose last list was sure, even if it has fallen behind since. So no call reads the leaver's list.

In the control no chain stalls.
"""

import time

from steps import Network, certify, conclude, give, new_set

STALLED, LEAVER = 2, 5


def trial(has_trigger):
    with Network(6, "--told-slots", "--schedule", 0) as net:
        net.start_all("--other-followers", 1)
        follower = net.follower(LEAVER, STALLED)
        net.start(follower)
        net.ready(follower)
        give(net, net.process, new_set(net, 3, dict.fromkeys(range(5), 1), schedule=[0]))
        others, denied = [it for it in net.process if it != STALLED], []
        for slot in range(1, 51):
            net.reach(slot, others if has_trigger and slot >= 10 else None)
            root, _ = certify(net, 0, slot)
            time.sleep(0.4)
            # By now the stalled node has known for seconds that it is behind.
            if slot > 20:
                said = (
                    net.header(follower, root) if slot % 2 else net.certificate(follower, root, 9)
                )
                denied += [slot] * (said == "missing")
        print(f"ready {net.is_ready(follower)}; of slots 21 to 50 it has denied {denied}")
        return not denied


conclude(trial)
