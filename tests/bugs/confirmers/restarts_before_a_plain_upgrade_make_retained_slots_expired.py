"""Under the earlier release and a retention of 1,000, one validator is killed and started in every
16th slot. All nodes are upgraded, and no setting changes. That validator now calls an empty slot
*expired* that is 350 slots old. Its peers list that slot.

Promise: B12, and P13: a slot expires when it is over the retention old.
Cause: `layout::retention` (store/src/retention/layout.rs) takes nine segments that restarts have
begun for proof of a shorter retention, and `settle_old_retention` stores `deleted_before`.

In the control it is killed three times. $SWELL_OLD may be 02005d91 or 2e02cc78.
"""

import os
import re

from common import steps, upkeep


def trial(has_trigger):
    assert (old := upkeep.SWELL_OLD), "set SWELL_OLD"
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", 1000)
    with steps.Network(4, *flags, has_bls=False) as net:
        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.start_all(program=old)
        roots = {}
        for slot in range(1, 400):
            net.reach(slot)
            if slot == 70:
                supplied = net.supply(1, block := os.urandom(5000))
            else:
                roots |= upkeep.fill(net, [slot])
            if slot % 16 == 0 and (has_trigger or slot <= 60):
                net.kill(3)
                net.start(3, program=old)
                net.reach(slot)
                net.ready(3)
        steps.restart(net, net.validators)
        net.reach(400)
        net.ready(*net.validators)
        upkeep.fill(net, range(401, 420))
        said = []
        for node in (2, 3):
            got = net.ask(node, f"/v1/blocks/{supplied}?slot=70&timeout_ms=13000")
            said = [got == block or got, net.listed(node, 70), net.listed(node, 50)]
            print(f"node {node}: the supply of slot 70, and the lists of slots 70 and 50:", said)
        return said == [True, [], [roots[50]]]


steps.conclude(trial)
