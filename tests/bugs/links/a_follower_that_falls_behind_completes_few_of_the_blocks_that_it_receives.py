"""Live blocks go before old ones, and old ones come in the order of asking, with 8% of the link.

All links have 5 Mbps, and live blocks fill 56% of them. So a follower's two upstreams can spare a
little less than it needs. Its client asks for 30 old blocks. The follower then begins many blocks
and ends few, old or live. The bug shows if the blocks that it completes in 30 s come to under half
of the bytes that it receives.

The control asks for no old block."""

import asyncio
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "record"))
from rig import Small, conclude, sleep, until


def received(host):
    lines = Path(f"/proc/{host.ns}/net/dev").read_text().splitlines()
    return sum(int(it.split(":")[1].split()[0]) for it in lines if "wan:" in it)


async def trial(rig, has_trigger):
    hosts = await rig.add_validators(5)
    follower = await rig.add_follower(hosts[4:6], 5)
    await asyncio.gather(*map(rig.start, rig.hosts))
    assert await rig.wait_ready(rig.hosts)
    old, done = [], {}
    for _ in range(30):
        block = os.urandom(500_000)
        for host in hosts[4:6]:
            status, answer = await rig.ask(host, "/v1/blocks", block)
            assert status == 200, answer
        old.append(answer["root"])
    await sleep(6)

    async def get(root, name):
        while (reply := await rig.ask(follower, f"/v1/blocks/{root}"))[0] != 200:
            await sleep(0.05)
        done[name] = len(reply[1])

    async def chain():
        while True:
            slot, block = rig.clock_slot() + 1, os.urandom(350_000)
            await until(lambda: rig.clock_slot() >= slot, 5)
            status, answer = await rig.ask(hosts[slot % 4], f"/v1/slots/{slot}/block", block)
            if status == 200:
                rig.go(get(answer["root"], f"slot {slot}"))

    rig.go(chain())
    await sleep(8)
    for place, root in enumerate(old if has_trigger else []):
        rig.go(get(root, f"old {place}"))
        await sleep(0.02)
    await sleep(8)
    done.clear()
    before = received(follower)
    await sleep(30)
    taken, useful = received(follower) - before, sum(done.values())
    print(f"it received {taken / 1e6:.1f} MB, and completed {useful / 1e6:.1f} MB:", list(done))
    return useful > taken / 2


conclude(lambda: Small(7, "--slot-ms", 1000, "--schedule", "0,1,2,3"), trial)
