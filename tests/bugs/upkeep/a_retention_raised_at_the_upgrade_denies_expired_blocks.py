"""If the retention is raised with the upgrade, blocks that had expired are said never to have been.

The earlier release certifies a block, and deletes it after its retention. All nodes are upgraded
as the changelog says, and `retained_slots` is raised in that restart; only lowering it is warned
against. Every node now gives an empty list for the slot, and tells a reader that its block was
abandoned. $SWELL_OLD may be 02005d91 or 2e02cc78.

Promise: P16, P21 and P60. It is W67 by another route.
Cause: `Slots::read` (store/src/slots.rs) gives a directory of format 3 or 4 a `deleted_before` of
0, and the migration does not work it out from the tombstones or the oldest claim.

In the control, the present release has run from the beginning.
"""

import re
import time

from upkeep import SWELL, SWELL_OLD, Network, conclude, fill, restart


def trial(has_trigger):
    assert SWELL_OLD, "set SWELL_OLD"
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100)
    with Network(4, *flags, has_bls=False) as net:
        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.start_all(program=SWELL_OLD if has_trigger else SWELL)
        fill(net, range(1, 181))
        restart(net, net.validators, retained=1000)
        net.reach(180)
        net.ready(*net.validators)
        fill(net, range(181, 190))
        time.sleep(2)
        listed, read = net.listed(1, 10), net.read(1, 10)
        print(f"slot 10 had a certified block; its list is {listed}, and a reader is told {read}")
        return listed != [] and read != "abandoned"


conclude(trial)
