"""The earlier release certifies blocks under a retention of 1,000. In slot 150 all nodes are
upgraded, and that restart lowers the retention to 100. By slot 300 every block is gone.

With --old the retention goes from 250 to 100 in slot 300, so the directories have deleted blocks.
With --young the upgrade comes in slot 50, when a directory is the same under either retention.

Promise: P99, and "a block stays owed for the retention under which it was confirmed".
Cause: formats 3 and 4 store no retention, and the migration took that of its own start.

In the control the retention stays. $SWELL_OLD may be 02005d91 or 2e02cc78.
"""

import re
import sys

from upkeep import SWELL_OLD, Network, conclude, fill, restart

RETAINED, LAST = (250, 300) if "--old" in sys.argv else (1000, 50 if "--young" in sys.argv else 150)


def trial(has_trigger):
    assert SWELL_OLD, "set SWELL_OLD"
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", RETAINED)
    with Network(4, *flags, has_bls=False) as net:
        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.start_all(program=SWELL_OLD)
        roots = fill(net, range(1, LAST + 1))
        restart(net, net.validators, retained=100 if has_trigger else RETAINED)
        net.reach(LAST)
        net.ready(*net.validators)
        fill(net, range(LAST + 1, LAST + 151))
        owed = [root for slot, root in roots.items() if slot + RETAINED >= LAST + 150]
        held = [sum(net.custody(node, root) != 0 for root in owed) for node in net.validators]
        print(f"of {len(owed)} blocks that are owed, the nodes have {held}")
        return min(held) == len(owed)


conclude(trial)
