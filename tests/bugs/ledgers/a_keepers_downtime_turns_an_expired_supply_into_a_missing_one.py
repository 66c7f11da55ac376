"""A validator is supplied with a block, and deletes it after the retention. Another validator was
down meanwhile, and returns. After a restart the first says `missing` of that root, which it called
`expired` before. It also names the block as unobtainable, as if data were lost.

Promise: "A get of a deleted root says *expired*, and not *missing*" (docs/guarantees.md, 2 and 5).

Cause: the keeper's record of the supply counts only running time, so it still has time left. In
custody/src/keeper/supplies.rs, `is_over` then needs `Tombstones::covers`, which is false for a
tombstone from the disk. So the node adopts a pin that nobody holds, and `Keeper::facts` no longer
says `is_deleted`.

--control leaves the other validator up."""

import asyncio
import os
import signal

from rig import conclude, now, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    owner, keeper = hosts[:2]
    root = (await owner.ask("/v1/blocks", os.urandom(50_000)))[1]["root"]

    async def get():
        status, answer = await owner.ask(f"/v1/blocks/{root}?timeout_ms=1000")
        return "available" if status == 200 else answer["error"]

    await sleep(1)
    if has_trigger:
        await keeper.stop(signal.SIGTERM)
    await sleep(35)
    assert (before := await get()) == "expired", before
    if has_trigger:
        await keeper.start()
        await rig.wait_ready([keeper])
    await owner.stop(signal.SIGTERM)
    await owner.start()
    began, answers = now(), []
    while now() < began + 16:
        said, is_ready = await asyncio.gather(get(), owner.is_ready())
        lost = (await owner.ask("/v1/status"))[1]["unobtainable_roots"]
        print(f"after {now() - began:4.1f} s: {said}, {is_ready=}, unobtainable={len(lost)}")
        answers.append(said)
        await sleep(1)
    return "missing" in answers or answers[-1] != "expired"


conclude(trial, 4, "--slot-ms", 250, "--retained-slots", 100)
