"""One of 50 validators publishes a small block in each slot. Nothing fails. A client asks that
proposer, and its follower, for the certificate of a block of a past slot, by root, and allows half
a second. Both are ready and have the certificate, but every call ends with 503 `catching_up`.
Asking again does not help. `/header` takes over a second.

Promise: any validator or follower gathers a certificate for any retained block (P36). "Ask again"
is for a node that is overloaded or has not caught up (docs/guarantees.md, 2), and a survey takes "a
round trip, and up to 1 s".

Cause: `Custody::is_denial` (custody/src/custody/mod.rs) counts a past slot's header as a denial, so
`Node::gather` waits for a survey that has begun after the call. One that an earlier call has begun
is of no use. Under the proposer's cap a check begins 8 passes a tick (`PASSES_PER_TICK`).

With --control the client names the slot."""

import asyncio
import os

from shared import conclude, join, now, sleep


async def trial(rig, has_trigger):
    proposer, *_ = await rig.begin()
    follower = await join(rig, "follower", proposer)
    await follower.start()
    await rig.wait_ready([follower])
    slot = await rig.reach(rig.clock_slot() + 2)
    root, _ = await proposer.certify(slot)
    path = f"/v1/blocks/{root}/certificate"
    for host in (proposer, follower):
        assert (await host.ask(f"{path}?slot={slot}"))[0] == 200

    async def publish():
        while True:
            turn = await rig.reach(rig.clock_slot() + 1)
            await proposer.ask(f"/v1/slots/{turn}/block", os.urandom(20_000))

    async def is_withheld(host):
        query, said, began = "" if has_trigger else f"&slot={slot}", [], now()
        while now() - began < 15 and 200 not in said:
            said.append((await host.ask(f"{path}?timeout_ms=500{query}"))[0])
            await sleep(0.1)
        began, (header, _) = now(), await host.ask(f"/v1/blocks/{root}/header")
        took, ready = now() - began, await host.is_ready()
        print(f"node {host.index}: {ready=}, certificate {said}, header {header} in {took:.2f} s")
        return 200 not in said

    rig.tasks.append(asyncio.ensure_future(publish()))
    await rig.reach(slot + 2)
    return any(await asyncio.gather(is_withheld(proposer), is_withheld(follower)))


conclude(trial, 50, "--slot-ms", 2000, "--schedule", 0)
