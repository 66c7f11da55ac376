"""A node that holds no block goes on reporting a failed disk after that has room again.

The disk is full for a moment, and a supply fails. Room is made, and the node is ready. But its
status says "this node takes no custody; check or replace it", and `swell_store_healthy` stays 0,
which raises the critical alert SwellDiskFailing, until the chain has its next block.

Promise: U102, "it resumes by itself"; U149 and U152.
Cause: only a good save ends the store's fault, and `probe_disk` (custody/src/keeper/saving.rs)
makes none unless the ledger has a saved block. Readiness forgets the failure all the same.

In the control the node holds a block.
"""

import resource
import time

from upkeep import conclude, told, until

# With the signal ignored, a limit on the size of files acts as a full disk.
PREFIX = ("sh", "-c", 'trap "" XFSZ; exec "$@" 2>/dev/null', "-")


def trial(has_trigger):
    with told(4, 100) as net:
        for node in net.validators:
            net.start(node, prefix=PREFIX)
        net.reach(1)
        net.ready(*net.validators)
        if not has_trigger:
            net.supply(0, b"first")
        pid, most = net.process[0].pid, resource.RLIM_INFINITY
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (1, most))
        assert net.call(0, "/v1/blocks", b"second")[0] == 507
        time.sleep(3)
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (most, most))
        has_resumed = until(lambda: b"\nswell_store_healthy 1" in net.ask(0, "/metrics"), 65)
        print("ready:", net.is_ready(0), "fault:", net.status(0)["store"]["fault"])
        return has_resumed


conclude(trial)
