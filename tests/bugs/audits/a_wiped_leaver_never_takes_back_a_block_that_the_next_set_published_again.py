"""A validator confirms a block, and leaves the set. The next set publishes the same bytes again.
The leaver's disk is replaced. It is ready, names nothing as unobtainable, and never fetches a chunk
of that block, though the first slot is retained.

Promise: with an emptied disk a node fetches its share of every block that peers still owe, and is
not ready until it has those that it can get (P103, U98, B13).

Cause: `Entry::owed_chunks` (custody/src/ledger/entry.rs) takes the node's duty from the root's
latest header alone, and it has none in that slot's set.

With --control the next set publishes other bytes.
"""

import os

from cluster import conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    *rest, leaver = hosts
    first = rig.clock_slot() + 8
    block, four = os.urandom(100_000), rig.new_set(first, rest)
    for host in hosts:
        await host.give(four)
    root, _ = await hosts[0].certify(await rig.reach(first - 3), block)
    await hosts[0].certify(await rig.reach(first + 1), block if has_trigger else None)
    await rig.reach(first + 6)
    path = f"/v1/blocks/{root}/custody"
    assert (await leaver.ask(path))[1]["chunks"]
    await leaver.stop()
    leaver.wipe()
    rig.file["epoch"].append(four)
    rig.save_roster()
    await leaver.start()
    await rig.wait_ready([leaver])
    await sleep(15)
    chunks = (await leaver.ask(path))[1]["chunks"]
    print(f"ready, with {len(chunks)} chunks:", (await leaver.ask("/v1/status"))[1]["custody"])
    return not chunks


conclude(trial, 5, "--slot-ms", 1000, "--schedule", 0)
