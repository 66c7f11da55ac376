"""Under the earlier release a validator is down for 80 slots, and comes back. All nodes are then
upgraded, and the retention stays 100. That validator marks its blocks with a retention of 312, or
of 20,800 if its disk has deleted nothing yet. It keeps blocks that have expired at all its peers.
Its drain lasts for that retention, though the chain goes on and no block was supplied.

With --supplies no node is down. The chain supplies some blocks, as the manual advises, and its
slots are shorter than `slot_ms`. The mark is then three or four retentions.

Promise: P117 (expired blocks leave the disk), P101, and that a drain ends.
Cause: `retention::infer` (store/src/retention.rs) takes any block that is 1.25 retentions old for
proof of a longer retention. Earlier releases keep one so long after a jump, or under a pin. No
peer takes over the prolonged claims (`Keeper::grant`), so the drain waits for them to expire.

In the control no node is down, and nothing is supplied. $SWELL_OLD may be 02005d91 or 2e02cc78.
"""

import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from common import steps, upkeep

SUPPLIES = "--supplies" in sys.argv


def trial(has_trigger):
    assert upkeep.SWELL_OLD, "set SWELL_OLD"
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100)
    with steps.Network(4, *flags, has_bls=False) as net, ThreadPoolExecutor() as pool:
        roots = {}

        def advance(count, supplies=False):
            for slot in range(len(roots) + 1, len(roots) + 1 + count):
                net.reach(slot)
                status, answer = net.call(0, f"/v1/slots/{slot}/block", block := os.urandom(2000))
                roots[slot] = answer["root"] if status == 200 else None
                if supplies and slot % 3 == 0:
                    net.call(3, "/v1/blocks", block)
                time.sleep(0.03 if supplies else 0.1)

        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.start_all(program=upkeep.SWELL_OLD)
        if SUPPLIES or not has_trigger:
            advance(400 if SUPPLIES else 160, supplies=has_trigger)
        else:
            advance(60)
            net.stop(3)
            advance(80)
            net.start(3, program=upkeep.SWELL_OLD)
            advance(20)
        steps.restart(net, net.validators)
        net.reach(len(roots))
        net.ready(*net.validators)
        old = [root for root in roots.values() if root]
        advance(160)
        print("the marks:", [it.name for it in net.folder.glob("*/data/*.retention")])
        held = [sum(net.custody(node, root) != 0 for root in old) for node in net.validators]
        print(f"of {len(old)} expired blocks, the nodes have {held}")
        drain = pool.submit(steps.drains, net, 3, 10)
        while not drain.done():
            advance(1)
        return drain.result() and not any(held)


steps.conclude(trial)
