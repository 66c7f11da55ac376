"""Known (R14). Expired bytes are supplied at a validator, which then restarts. Meanwhile another
must not call them expired. The control keeps the supplier up."""

import os

from rig import Small, conclude, sleep


async def trial(rig, has_trigger):
    hosts, block = await rig.begin(), os.urandom(50_000)
    _, root = await rig.publish(hosts[0], block)
    await sleep(25)
    assert (await rig.ask(hosts[3], "/v1/blocks", block))[0] == 200
    if has_trigger:
        await rig.stop(hosts[3])
    status, answer = await rig.ask(hosts[1], f"/v1/blocks/{root}")
    word = "available" if status == 200 else answer["error"]
    if has_trigger:
        await rig.start(hosts[3])
    print(
        "first:",
        word,
        "| then:",
        (await rig.ask(hosts[1], f"/v1/blocks/{root}?timeout_ms=12000"))[0],
    )
    return word != "expired"


conclude(lambda: Small(4, "--slot-ms", 150, "--retained-slots", 100, "--schedule", 0), trial)
