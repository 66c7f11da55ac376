"""Two of four validators have hot spares, which are at the proposer's site. That site is cut off.
The spares stop standing by, and sign receipts, so the proposer gets a certificate. Their twins are
still active on the other side, where they complete a quorum. A validator there says 404 of the
header, and lists the slot as empty.

Promise: "A partitioned node calls no header missing", and a denial rests on a quorum, which
"includes a signer of every certificate" (docs/guarantees.md, 2).

Cause, from the record: only headers need the grants of a key. A spare with none signs receipts,
so one key counts on both sides of a partition.

--control leaves the spares with their twins, and the block gets no certificate."""

import os
import shutil

from rig import conclude, sleep


async def trial(rig, has_trigger):
    proposer, witness, *twins = await rig.begin()
    spares = []
    for twin in twins:
        home = rig.work / f"spare-{twin.index}"
        shutil.copytree(twin.home, home, ignore=shutil.ignore_patterns("data", "api"))
        spares.append(await rig.add(home, twin.key))
        await spares[-1].start()
    await sleep(6)
    assert all([(await it.ask("/v1/status"))[1]["standby"] for it in spares])
    await proposer.certify(await rig.reach(rig.clock_slot() + 1))
    rig.cut_off([proposer, *spares] if has_trigger else [proposer])
    slot = await rig.reach(rig.clock_slot() + 1)
    path = f"/v1/slots/{slot}/block?wait=dispersed&timeout_ms=12000"
    status, answer = await proposer.ask(path, os.urandom(50_000))
    print("publishing gives", "a certificate" if status == 200 else answer["error"])
    if status != 200:
        return False
    await sleep(3)
    denials = await witness.denials(slot, answer["root"])
    rig.drop()
    for _ in range(30):
        if (await witness.ask(f"/v1/blocks/{answer['root']}/header"))[0] == 200:
            return denials
        await sleep(1)
    print("the header does not come after the partition")
    return True


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
