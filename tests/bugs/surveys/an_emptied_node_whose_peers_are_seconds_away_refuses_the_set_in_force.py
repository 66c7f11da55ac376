"""A node starts on a new disk while its peers are out of reach for 15 s. Its chain announces the
next validator set, and then gives the earlier ones, oldest first. Each waits 5 s, and is refused
with 409 `epoch_order`, which no client repeats. So the node is not ready when its peers are back.
It takes the very same calls then. This is C138 with a longer cut.

Promise (docs/storage.md): "A set may be given out of order if it outvotes the node, or was over
when the node started". A cut "may cost time, but never a right answer".

Cause: `Node::give_set` (node/src/handle/chain.rs) ignores that `await_peers_word` has heard no
peer, and goes on to refuse for good, where "ask again" would do.

With --control there is no cut."""

import asyncio

from shared import conclude, now, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    node, sets = hosts[3], {it: rig.new_set(it, hosts, seed=f"{it:064x}") for it in (25, 50, 75)}
    for slot in range(1, 71):
        if slot + 5 in sets:
            await asyncio.gather(*(it.give(sets[slot + 5]) for it in hosts))
        await rig.tell(hosts, slot)
    await rig.wait_ready(hosts)
    await node.stop()
    node.wipe()
    if has_trigger:
        rig.cut_off([node])
        asyncio.get_running_loop().call_later(15, rig.drop)
    await node.start()

    async def give_all():
        for first in (75, 25, 50):
            end = now() + 40
            while (said := await node.ask("/v1/epochs", sets[first]))[0] == 503 and now() < end:
                await sleep(0.2)
            print(f"the set of slot {first}:", *said)

    await give_all()
    await rig.tell(hosts, 71)
    for _ in range(300):
        if await node.is_ready():
            return False
        await sleep(0.1)
    print("/readyz:", *await node.ask("/readyz"))
    await give_all()
    await rig.wait_ready([node])
    return True


conclude(trial, 4, "--told-slots", "--schedule", 0, "--retained-slots", 100)
