"""Under the earlier release and a retention of 200, one validator gets a new disk in slot 190. In
slot 230 all are upgraded, and the retention is lowered to 100. That validator then owes every old
block for 20,000 slots, and its peers for 300. In slot 560 its drain still does not end.

With --before the earlier release lowers the retention in slot 230, and the upgrade in slot 250
changes no setting. All then owe their old blocks for 20,000 slots, and a supply stalls the drain.

Promise: P101, and a drain ends whenever that is safe.
Cause: `settle_old_retention` (store/src/store/migration.rs) gives all old claims 20,000 slots if
one segment is wide and there are fewer than nine, and `Keeper::grant` refuses such a term.

In the control the retention is 100 throughout. $SWELL_OLD may be 02005d91 or 2e02cc78.
"""

import os
import re
import sys

from common import steps, upkeep

IS_BEFORE = "--before" in sys.argv


def trial(has_trigger):
    assert (old := upkeep.SWELL_OLD), "set SWELL_OLD"
    retained = 200 if has_trigger else 100
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", retained)
    with steps.Network(4, *flags, has_bls=False) as net:
        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.start_all(program=old)
        upkeep.fill(net, range(1, last := 230 if IS_BEFORE else 190))
        if IS_BEFORE:
            net.supply(3, os.urandom(5000))
            net.set("retained_slots", 100)
        for node in (restarted := net.validators if IS_BEFORE else [3]):
            net.stop(node)
        if not IS_BEFORE:
            net.wipe(3)
        for node in restarted:
            net.start(node, program=old)
        net.reach(last)
        net.ready(*net.validators)
        upkeep.fill(net, range(last + 1, last := 250 if IS_BEFORE else 230))
        steps.restart(net, net.validators, retained=100)
        net.reach(last)
        net.ready(*net.validators)
        upkeep.fill(net, range(last + 1, 560))
        print("the marks:", [it.name for it in net.folder.rglob("*.retention")])
        return steps.drains(net, 3, 20)


steps.conclude(trial)
