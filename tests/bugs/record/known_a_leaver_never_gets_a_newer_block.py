"""Known (the final audit, d). A validator left over a retention ago. A client there keeps asking
for a certified block. The control keeps it in the set."""

import os

from rig import Small, conclude, sleep


async def trial(rig, has_trigger):
    hosts = await rig.begin()
    new = {
        "first_slot": rig.clock_slot() + 20,
        "seed": "7" * 64,
        "validators": rig.entries[: 4 if has_trigger else 5],
        "schedule": [0],
    }
    for host in hosts:
        assert (await rig.ask(host, "/v1/epochs", new))[0] == 204
    await sleep(35)
    slot, root = await rig.publish(hosts[0], os.urandom(50_000))
    status, answer = await rig.ask(hosts[4], f"/v1/blocks/{root}?slot={slot}&timeout_ms=12500")
    print(status, "" if status == 200 else answer)
    return status == 200 or answer["error"] == "left_set"


conclude(lambda: Small(5, "--slot-ms", 150, "--retained-slots", 100, "--schedule", 0), trial)
