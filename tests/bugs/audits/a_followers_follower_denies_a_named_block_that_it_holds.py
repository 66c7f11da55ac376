"""A chain names its proposers. A sentry follows two validators, and a second follower follows the
sentry. Both are down while a block is certified, and return while one of the validators is down.
The sentry says "ask again" of that slot. The follower behind it is ready and holds the block, but
says that it has no header, that the slot had no block, and that its stream was abandoned.

Promise: a list and a header are 503 while the node may have missed a header (U12, U16), and a
reader gets a retained block (U61, U62). A restart never costs a right answer (B12).

Cause: the sentry lists the header as unvouched, and ends its list as complete (`end_of_list` in
custody/src/keeper/repairing/knowledge.rs). `Keeper::doubts` (keeper/judging.rs) takes a closed
slot's header with no voucher for ruled out, which holds only for a quorum's lists.

With --control both validators stay up.
"""

from cluster import add_follower, conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    sentry = await add_follower(rig, hosts[2], hosts[3])
    followers = [sentry, await add_follower(rig, sentry)]
    for follower in followers:
        await follower.start()
    await rig.tell(rig.hosts, 10, hosts[0])
    await rig.wait_ready(followers)
    await hosts[0].certify(10)
    for host in followers + ([hosts.pop()] if has_trigger else []):
        await host.stop()
    await rig.tell(hosts, 20, hosts[1])
    root, _ = await hosts[1].certify(20)
    for slot in range(30, 200, 10):
        await rig.tell(hosts, slot)
        await sleep(0.2)
    for follower in followers:
        await follower.start()
    await rig.tell(followers, slot)
    await rig.wait_ready(followers)
    await sleep(5)
    assert not await hosts[2].denials(20, root) + await sentry.denials(20, root)
    _, custody = await followers[1].ask(f"/v1/blocks/{root}/custody")
    print(f"the second follower has {len(custody['chunks'])} chunks")
    return await followers[1].denials(20, root)


conclude(trial, 4, "--slot-ms", 1000, "--rounds-per-height", 10)
