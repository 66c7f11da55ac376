"""The retention is 400 slots, by the clock. Under the earlier release one block is published, and
expires. A validator then supplies a block, and nothing is published for 120 slots. The nodes are
upgraded, with the same settings. The list of the supply's slot now says *expired*, though half of
the retention is left. While the supplier is down, so does a get that names that slot.

Promise: P13 (a retained block is not called *expired*), P10 and P99.
Cause: `Store::infer_retention` (store/src/store/migration.rs) takes all slots before the oldest
published block for deleted, up to 100 slots ago, if the directory has any tombstone.
`Keeper::retained_from` then cuts the retention there. Peers' supplies leave no trace on this disk.

In the control the first release is the one under test. $SWELL_OLD may be 02005d91 or 2e02cc78.
"""

import os
import re

from common import steps, upkeep


def trial(has_trigger):
    assert upkeep.SWELL_OLD, "set SWELL_OLD"
    flags = ("--schedule", 0, "--slot-ms", 100, "--retained-slots", 400)
    with steps.Network(4, *flags, has_bls=False) as net:
        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.start_all(program=upkeep.SWELL_OLD if has_trigger else upkeep.SWELL)
        first, _ = steps.certify(net, range(net.slot() + 1, net.slot() + 100))
        net.reach(slot := first + 520)
        root = net.supply(0, block := os.urandom(50_000))
        steps.certify(net, range(slot + 120, slot + 200))
        net.reach(net.slot() + 30)
        net.stop(0)
        steps.restart(net, others := (1, 2, 3))
        net.ready(*others)
        path = f"/v1/blocks/{root}?slot={slot}&timeout_ms="
        got = [net.ask(node, f"{path}2000") for node in others]
        listed, age = [net.listed(node, slot) for node in others], net.slot() - slot
        assert age < 400, "the upgrade took too long"
        print(f"after {age} slots, gets give {got}, and the slot's lists {listed}")
        net.start(0)
        return "expired" not in got + listed and net.ask(1, f"{path}12000") == block


steps.conclude(trial)
