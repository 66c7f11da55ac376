"""A fifth validator joins a chain that names its proposers. Nothing fails. It starts when its set
begins, so its chain names no earlier proposer to it. It is ready, and all four peers list the
earlier blocks. For one that is still live, it says that the root has no header. For older ones the
header, the list and the certificate stay at 503, and a reader never ends.

Promise: `/header` gives a retained block's header, and never a false 404 (U12). Every node lists a
certified block (P60), gathers its certificate (P36, U17) and reads it (U62). Missed rounds need no
`set_proposer` (U32).

Cause: `Keeper::judge` (custody/src/keeper/judging.rs) settles a listed header of a set that this
node was not in as `is_for_others`, without accepting it, however many vouch for it. `doubts` then
holds for that slot until it expires, but not while it is live.

With --control the joiner is told the earlier proposers.
"""

from cluster import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin(4)
    *old, joiner = hosts
    five = rig.file["epoch"][0] | {"first_slot": 100, "validators": rig.entries}
    for host in old:
        await host.give(five)
    blocks = []
    for slot in range(10, 100, 10):
        await rig.tell(old, slot, old[0])
        blocks.append((slot, (await old[0].certify(slot))[0]))
        await sleep(0.3)
    await joiner.start()
    await joiner.give(five)
    for slot, _ in [] if has_trigger else blocks:
        await rig.tell([joiner], slot, old[0])
    await rig.tell(hosts, 100, old[0])
    await rig.wait_ready(hosts)
    await sleep(5)
    denials = await joiner.denials(*blocks[-1])
    for slot in range(110, 300, 10):
        await rig.tell(hosts, slot, old[0])
        await old[0].certify(slot)
        await sleep(1)
    slot, root = blocks[0]
    assert not await old[1].denials(slot, root)
    await joiner.denials(slot, root)
    status, _ = await joiner.ask(f"/v1/blocks/{root}/certificate")
    print(f"the joiner's answer for that certificate: {status}")
    return denials or status != 200


conclude(trial, 5, "--slot-ms", 1000, "--rounds-per-height", 10)
