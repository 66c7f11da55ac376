"""A block is supplied under a retention of 1,000. All run with 100 for 4 s, and then with 1,000.

The holder's drain now times out, and its `/custody` names a slot that is 800 ahead.
With --first only that node has lowered its retention, and with --raised all go from the default to
20,000 slots. In each case peers would keep the block for its whole term at the chain's pace.

Promise: U94. A drain waits only if it "owes a block for longer than its peers would keep it".
Cause: a prolonged term has a slot that is shifted by its sender's retention, and does not say by
how much. `on_own_record` (custody/src/keeper/supplies.rs) adopts it as a later pin, and `grant`
(takeover.rs) refuses a slot that is ahead. With --raised, `grant` refuses any running time.

In the control the nodes restart with the same retention.
"""

import os
import sys

from steps import Network, conclude, drains, restart, told, walk

IS_FIRST, IS_RAISED = "--first" in sys.argv, "--raised" in sys.argv


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 100) if IS_RAISED else told(4, 1000) as net:
        net.start_all()
        walk(net, range(1, 5))
        root = net.supply(1, os.urandom(50_000))
        walk(net, range(5, 25))
        if has_trigger and IS_RAISED:
            net.roster.write_text("retained_slots = 20000\n" + net.roster.read_text())
        elif has_trigger:
            net.set("retained_slots", 100)
        restart(net, [1] if IS_FIRST else net.validators)
        walk(net, range(25, 65))
        if not IS_FIRST and not IS_RAISED:
            restart(net, net.validators, 1000)
        walk(net, range(65, 100))
        print("in slot 99 /custody names slot", net.ask(1, f"/v1/blocks/{root}/custody")["slot"])
        return drains(net, 1, 30)


conclude(trial)
