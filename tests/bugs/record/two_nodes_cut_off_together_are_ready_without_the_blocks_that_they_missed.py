"""Two of seven validators are cut off together for 15 s, on links of 20 Mbps. After the cut,
neither may be ready until it has what a quorum lists. The control cuts off one alone."""

import asyncio
import os

from rig import Small, conclude, now, sleep


async def trial(rig, has_trigger):
    hosts = await rig.add_validators(20)
    await asyncio.gather(*map(rig.start, hosts))
    assert await rig.wait_ready(hosts)
    await sleep(3)
    away, side = hosts[6], "{" + ",".join(it.ip for it in hosts[5 if has_trigger else 6 :]) + "}"
    rules = [f"ip saddr {side} ip daddr != {side}", f"ip daddr {side} ip saddr != {side}"]
    rig.drop(add=rules)
    roots = [(await rig.publish(hosts[0], os.urandom(800_000)))[1] for _ in range(15)]
    print("during the cut, readyz:", await rig.ask(away, "/readyz"))
    rig.drop(remove=rules)
    healed, wrong = now(), []
    while now() < healed + 40:
        is_ready = (await rig.ask(away, "/readyz"))[0] == 200
        lacks = sum(
            [
                (await rig.ask(away, f"/v1/blocks/{root}/custody"))[1].get("chunks") == []
                for root in roots
            ]
        )
        # A header of the outage shows that it has heard from the others.
        if (
            is_ready
            and lacks
            and (await rig.ask(away, f"/v1/blocks/{roots[0]}/header"))[0] == 200
            and (await rig.ask(away, "/readyz"))[0] == 200
        ):
            wrong.append((round(now() - healed, 1), lacks))
        if is_ready and not lacks:
            break
        await sleep(0.3)
    print("ready at (seconds after the cut, blocks of which it has nothing):", wrong)
    return len(wrong) < 2


conclude(lambda: Small(7, "--slot-ms", 1000, "--schedule", 0), trial)
