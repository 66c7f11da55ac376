"""The stakes are 10%, 41%, 19% and 30%, and the last validator is down. The one with 41% crashes,
and has a hot spare. The spare cannot take over, as the manual says. But the proposer, who has
no spare, gets no certificate, and after 20 s it is not ready and signs nothing. That lasts
until a host returns. Seven equal validators do the same if two are down and two fail over.

Promise: P30 (`wait=dispersed` returns if other live validators hold over half), B9 (30% may be
offline), and P50. The manual says only that keys with spares stop.

Cause: since the fix of W197, a spare gives no receipt without its grants (`Signer::awaits_key`).
Nor does it grant other keys, so the proposer's own grants lapse, as they did before that fix.

With --control the validator with 30% stays up."""

from routed import sites

sleep, now = sites.sleep, sites.now


async def trial(rig, has_trigger):
    for entry, stake in zip(rig.entries, (10, 41, 19, 30), strict=True):
        entry["stake"] = stake
    proposer, twin, _, absent = await rig.begin()
    await sites.add_spare(rig, twin)
    await sleep(7)
    if has_trigger:
        await absent.stop()
    await sleep(2)
    await proposer.certify(await rig.reach(rig.clock_slot() + 1))
    await twin.stop()
    crashed_at, statuses = now(), []
    for _ in range(3):
        await sleep(9)
        path = f"/v1/slots/{await rig.reach(rig.clock_slot() + 1)}/block"
        status, answer = await proposer.ask(f"{path}?wait=dispersed&timeout_ms=5000", b"block")
        print(f"after {now() - crashed_at:.0f} s: {status}", answer.get("error", ""))
        statuses.append(status)
    return statuses[-1] != 200


sites.conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
