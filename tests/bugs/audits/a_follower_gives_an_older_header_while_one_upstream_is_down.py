"""A chain names its proposers, and publishes an empty block in slots 10 and 20. A follower is down
for the second, and returns while one of its two upstreams is down. It is ready, and `/header` gives
slot 10 as the root's latest block. It knows better: the list of slot 20 says `catching_up`.

Promise: `/header` gives the latest retained block's header, or 503, and not an older one (U12). A
restart never costs a right answer (B12).

Cause: `Custody::header` (custody/src/custody/mod.rs) asks `doubts_root` only if the root has no
accepted header at all.

With --control both upstreams stay up.
"""

from cluster import add_follower, conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    follower = await add_follower(rig, hosts[2], hosts[3])
    await follower.start()
    await rig.tell([*hosts, follower], 10, hosts[0])
    await rig.wait_ready([follower])
    root, _ = await hosts[0].certify(10, b"")
    await sleep(1)
    await follower.stop()
    if has_trigger:
        await hosts.pop().stop()
    await rig.tell(hosts, 20, hosts[1])
    await hosts[1].certify(20, b"")
    for slot in range(30, 200, 10):
        await rig.tell(hosts, slot)
        await sleep(0.2)
    await follower.start()
    await rig.tell([follower], slot)
    await rig.wait_ready([follower])
    await sleep(5)
    assert (await hosts[2].ask(f"/v1/blocks/{root}/header"))[1]["slot"] == 20
    status, header = await follower.ask(f"/v1/blocks/{root}/header")
    print(f"ready: {await follower.is_ready()}, /header: {status}, slot {header.get('slot')}")
    print("the list of slot 20:", await follower.ask("/v1/slots/20/blocks"))
    return status == 200 and header["slot"] != 20


conclude(trial, 4, "--slot-ms", 1000, "--rounds-per-height", 10)
