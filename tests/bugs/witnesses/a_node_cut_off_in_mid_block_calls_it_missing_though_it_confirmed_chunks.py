"""A validator is cut off while a block arrives. It confirms the chunks of its lane that it has, and
the others certify the block. It knows of the cut, and is not ready. Yet a get there says 404
`missing`, while `/custody` lists chunks of that block.

Promise: "A node never calls a block that it owes *missing* or *expired*" (docs/promises.md). A cut
"may cost time, but never a right answer".

Cause: `Keeper::holds_part` in custody/src/keeper/queries.rs leaves out a block whose verdict is
due, which is every block that the node saw live. So `Evidence::absence` gives `Missing`, even in a
partition.

--control leaves out the cut."""

import os

from hosts import Small, conclude, isolate, sh, sleep, until


async def trial(net, has_trigger):
    hosts = await net.add_validators()
    slow = hosts[3]
    sh("tc", *f"qdisc add dev h{slow.i} root tbf rate 2mbit burst 8000 latency 100ms".split())
    for host in hosts:
        await net.start(host)
    assert await net.wait_ready(hosts)
    await sleep(3)

    async def get(root, timeout_ms):
        status, answer = await net.ask(slow, f"/v1/blocks/{root}?timeout_ms={timeout_ms}")
        return answer if status == 200 else answer["error"]

    for _ in range(3):
        block = os.urandom(1_500_000)
        slot = net.clock_slot() + 1
        publishing = net.go(net.publish(hosts[0], block))
        await until(lambda slot=slot: net.clock_slot() >= slot, 5)
        await sleep(2.5)
        rules = isolate(slow) if has_trigger else []
        net.drop(add=rules)
        _, root = await publishing
        await sleep(7)
        chunks = len((await net.ask(slow, f"/v1/blocks/{root}/custody"))[1]["chunks"])
        ready, said = (await net.ask(slow, "/readyz"))[0], await get(root, 2000)
        said = "the block" if said == block else said
        print(f"{chunks} chunks are confirmed; /readyz gives {ready}; a get gives {said}")
        net.drop(remove=rules)
        assert await net.wait_ready([slow])
        if await get(root, 20_000) != block:
            print("the block does not come after the cut")
            return False
        if chunks:
            return said not in ("missing", "expired")
    raise AssertionError("the node confirmed no chunk")


conclude(lambda: Small(4, "--slot-ms", 2000, "--schedule", 0), trial)
