"""Validators 0 and 1 of four each have a hot spare, started as the guide says and on standby.
Nobody lies or restarts. A partition leaves validator 0, the spare of 1 and validator 2 on one side,
and the rest on the other, as when each spare is at the other site. Validator 0 and its spare then
sign two blocks for one slot, and both get a certificate that verifies.

Promise: once two processes of a key have met, only one side of a partition signs (P41, P48, U110).
The guarantees except validators that "vote on both sides", but the README, the known issues and the
guide name only liars, restarts, and spares that start in a partition.

Cause: `Votes` (signing/src/votes.rs) relies on a voter having one link to a key. A voter with a
spare has two. `Witness::answer` (witness.rs) votes even in a process that lacks the majority of its
own key's voters, so validator 1 completes a majority on each side.

With --control validator 1 has no spare.
"""

import asyncio
import os
import time

from cluster import add_spare, conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    await hosts[0].certify(await rig.reach(rig.clock_slot() + 1))
    spares = [await add_spare(rig, it) for it in hosts[: 2 if has_trigger else 1]]
    await asyncio.gather(*(it.start() for it in spares))
    await sleep(10)
    for spare in spares:
        assert (await spare.ask("/v1/status"))[1]["standby"]
    rig.cut_off([spares[0], hosts[1], hosts[3]])
    await sleep(8)
    end = time.monotonic() + 120
    while time.monotonic() < end:
        slot = await rig.reach(rig.clock_slot() + 1)
        path = f"/v1/slots/{slot}/block?wait=dispersed&timeout_ms=1000"
        replies = await asyncio.gather(
            *(it.ask(path, os.urandom(1000)) for it in (hosts[0], spares[0]))
        )
        print(slot, [answer.get("error") or answer["root"][:8] for _, answer in replies])
        if all(status == 200 for status, _ in replies):
            for _, answer in replies:
                print(await hosts[2].ask("/v1/certificates/verify", answer["certificate"]))
            return True
    return False


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
