"""Each of 200 slots has a certified block, and the first have been deleted. All nodes restart, and
their chains replay from slot 5. A get of slot 20's block says *expired*. But that slot's list is
empty, as if it had never had a block.

Promise: B12, a restart never costs a right answer.
Cause: `Keeper::retained_from` (custody/src/keeper/expiry/terms.rs) ignores this disk's deletions
while the chain replays, so the slot counts as retained.

In the control the chains go on from slot 200.
"""

from common import steps, upkeep


def trial(has_trigger):
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100)
    with steps.Network(4, *flags) as net:
        net.start_all()
        roots = upkeep.fill(net, range(1, 201))
        steps.restart(net, net.validators)
        net.reach(first := 5 if has_trigger else 200)
        net.ready(*net.validators)
        steps.walk(net, range(first + 1, first + 60))
        got, listed, end = net.get(1, roots[20]), net.listed(1, 20), net.read(1, 20, 10_000)
        print(f"a get gives {got[:12]}, the slot's list {listed}, and its reader {end}")
        return listed != [] and end != "abandoned"


steps.conclude(trial)
