"""One of six validators says that it is in slot 800. An honest node is supplied with a block in
slot 1, and drains. The drain does not end, though the chain goes on at all five honest nodes.

Promise: liars with a third of the stake at most cannot hold up a drain.
Cause, by reading: a node that drains gives a pin the slot that one validator claims (`give_slots`
in custody/src/keeper/dating.rs). `untold_slot` takes that for a named slot, and waits for it.

In the control that validator is down.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from common import steps

LIAR = os.environ.get("LIAR", "target/debug/examples/liar")


def trial(has_trigger):
    with steps.told(6, 100, slot_ms=250) as net, ThreadPoolExecutor() as pool, ExitStack() as end:
        if has_trigger:
            words = [LIAR, net.roster, net.homes[5] / "key", "90", "obey"]
            liar = subprocess.Popen(words, stdin=subprocess.PIPE, text=True)
            end.callback(liar.kill)
            print("slot 800", file=liar.stdin, flush=True)
        net.validators.pop()
        net.start_all()
        net.reach(1)
        time.sleep(1)
        net.supply(3, os.urandom(5000))
        pool.submit(steps.walk, net, range(2, 58))
        time.sleep(2)
        return steps.drains(net, 3, 12)


steps.conclude(trial)
