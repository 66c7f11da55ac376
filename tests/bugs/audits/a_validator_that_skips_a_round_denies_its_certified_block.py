"""One of twenty validators goes from round 0 to round 2, so its chain never names round 1's
proposer. Nothing fails. Round 1's block is certified. The validator is ready and has received the
header, but `/header` and `/certificate` say 404 for over ten seconds. That time grows with the set.

Promise: `/header` gives a retained block's header, or 503 (U12). Any node gathers a certificate for
any retained block (P36, U17). Skipped rounds cost nothing, and need no `set_proposer` (U32).

Cause: `Keeper::doubts` (custody/src/keeper/judging.rs) leaves out live slots, so the header is
neither accepted nor in doubt, and no check begins. Routine comparisons add one voucher every 1.5 s,
until those hold over a third of the stake.

With --control the validator is told round 1 as well.
"""

from cluster import conclude, now, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    *others, skipper = hosts
    await rig.tell(hosts, 10, hosts[0])
    await hosts[0].certify(10)
    await sleep(3)
    await rig.tell(others if has_trigger else hosts, 11, hosts[1])
    root, _ = await hosts[1].certify(11)
    certified_at = now()
    await rig.tell(hosts, 12, hosts[2])
    await sleep(1)
    status, answer = await skipper.ask(f"/v1/blocks/{root}/certificate")
    print(f"ready: {await skipper.is_ready()}, /certificate: {status} {answer.get('message', '')}")
    while (await skipper.ask(f"/v1/blocks/{root}/header"))[0] == 404 and now() < certified_at + 40:
        await sleep(0.2)
    print(f"/header stopped saying 404 within {now() - certified_at:.0f} s")
    return status == 404


conclude(trial, 20, "--rounds-per-height", 10)
