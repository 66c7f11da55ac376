"""One validator of four is given a new set over two minutes after it has begun. It becomes ready
again. But for the rest of the retention it lists no block for the set's first slots, tells readers
that those were abandoned, and has no certificate for them.

Promise: a node that is told late need do nothing more (U81; docs/embedding.md, "Changing the
validator set"). Every node lists a certified block, reads it and gathers its certificate (U16, U17,
U62, P36).

Cause: while the node lacks the set, `Keeper::judge` (custody/src/keeper/lists.rs) keeps each listed
block as `Claim::Copied`. Its list then equals its peers', so they stop naming the header, and the
candidate is forgotten after 120 s (repair/candidates.rs). The late set has only candidates judged
again, and never the headers of copied claims. Lists, readers and certificates ignore those claims.

With --restart it is only 20 s late, and is restarted first, which also drops the candidates. With
--control it is told 20 s late.
"""

import signal
import sys

from rig import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    late, slot = hosts[1], rig.clock_slot() + 3
    new = rig.new_set(slot, hosts[::-1])
    for host in hosts:
        if host is not late:
            await host.give(new)
    root, _ = await hosts[3].certify(await rig.reach(slot))
    restarts = has_trigger and "--restart" in sys.argv
    await sleep(150 if has_trigger and not restarts else 20)
    if restarts:
        await late.stop(signal.SIGTERM)
        await late.start()
    await late.give(new)
    await rig.wait_ready(hosts)
    await sleep(15)
    assert not await hosts[0].denials(slot, root)
    print("its certificate:", (await late.ask(f"/v1/blocks/{root}/certificate?slot={slot}"))[0])
    return await late.denials(slot, root)


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
