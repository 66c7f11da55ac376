"""A chain tells its slots faster than `slot_ms`, and has the default retention of ten minutes. It
gives sets for slots 10 and 30. At slot 150 a validator's disk is replaced, and it is given the set
of the last 100 slots. It is ready, and reports no missing set. For a block that was certified in
slot 20, and whose chunks it holds, it denies the header, lists no block, and tells a reader
`abandoned`.

Promise: a list and a header are 503, and not 404, while a set is lacking (U12, U16). The retention
is still ten minutes on a fast chain (U7). A wipe never costs a right answer (B12, B13).

Cause: peers name only the sets of the last 100 slots (`first_retained` in
custody/src/view/unknown_sets.rs). So the node judges slot 20 by its roster's first set, and
`Lease::header` (ledger/entry.rs) hides a header that all peers vouch for.

With --control it is given both sets again.
"""

from cluster import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    sets = [rig.new_set(10, hosts, schedule=[1]), rig.new_set(30, hosts, schedule=[2])]
    for host in hosts:
        for it in sets:
            await host.give(it)
    for slot in range(1, 151):
        await rig.tell(hosts, slot)
        if slot == 20:
            root, _ = await hosts[1].certify(slot)
        await sleep(0.1)
    wiped = hosts[3]
    await wiped.stop()
    wiped.wipe()
    await wiped.start()
    for it in sets[1:] if has_trigger else sets:
        await wiped.give(it)
    await rig.tell(hosts, slot)
    await rig.wait_ready(hosts)
    await sleep(5)
    assert not await hosts[0].denials(20, root)
    print(len((await wiped.ask(f"/v1/blocks/{root}/custody"))[1]["chunks"]), "chunks are held")
    return await wiped.denials(20, root)


conclude(trial, 4, "--told-slots", "--schedule", 0)
