"""Under the earlier release and a retention of 1,000, all nodes are restarted once, and are down
from slot 13 to slot 19. In slot 200 they are upgraded, and that start lowers the retention to 200.
By slot 440 every block that they had confirmed is gone, though the chain had one in each slot.

Promise: P99, and "a block stays owed for the retention under which it was confirmed".
Cause: `layout::retention` (store/src/retention/layout.rs) lets one segment that ends where the new
retention would end it outweigh any number of wide ones. But a restart also ends a segment.

In the control the nodes stay up in those slots. $SWELL_OLD may be 02005d91 or 2e02cc78.
"""

import re

from rigs import steps, upkeep


def trial(has_trigger):
    assert (old := upkeep.SWELL_OLD), "set SWELL_OLD"
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", 1000)
    with steps.Network(4, *flags, has_bls=False) as net:
        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.start_all(program=old)
        roots = upkeep.fill(net, range(1, 13))
        if has_trigger:
            for node in net.validators:
                net.stop(node)
            for node in net.validators:
                net.start(node, program=old)
        net.reach(20)
        net.ready(*net.validators)
        roots |= upkeep.fill(net, range(20, 201))
        steps.restart(net, net.validators, retained=200)
        net.reach(200)
        net.ready(*net.validators)
        upkeep.fill(net, range(201, 471))
        held = [sum(net.custody(at, it) != 0 for it in roots.values()) for at in net.validators]
        print(f"of {len(roots)} blocks that are owed, the nodes have {held}")
        return min(held) == len(roots)


steps.conclude(trial)
