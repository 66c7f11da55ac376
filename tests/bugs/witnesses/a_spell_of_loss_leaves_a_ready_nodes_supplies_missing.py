"""Five validators on links with no cap have three proposers in each slot of 300 ms, with blocks of
about 10 kB. One loses 55% of the packets that it sends, for 4 s. It then takes its uplink for under
0.5 Mbps, and keeps to that. When nothing fails any longer, it is ready and confirms a supply of
50 kB. Another validator asks for that block for 30 s, and says *missing*.

Promise: a supply is "fetched by root by other nodes", and a client that keeps asking gets the block
within 12 s. Old blocks get at least 8% of the link.

Cause, from reading: `Controller::on_traffic` (live/src/capacity/controller.rs) takes random loss
for `Overloaded`, and no train raises the estimate while turns come so often. `Scavenger`
(live/src/egress) sends old blocks only while all traffic is under that estimate, which live blocks
and control now fill.

--control leaves out the loss."""

import os

from hosts import Busy, conclude, now, sleep


async def is_served(net, holder, asker, has_trigger):
    if has_trigger:
        await net.spells(holder, [f"ip saddr {holder.ip} numgen random mod 100 < 55"], 5, 0.4)
    await sleep(3)
    assert await net.wait_ready([holder, asker])
    block = os.urandom(50_000)
    root = (await net.ask(holder, "/v1/blocks", block))[1]["root"]
    began = now()
    status, answer = await net.ask(asker, f"/v1/blocks/{root}?timeout_ms=30000")
    took = now() - began
    print(f"after {took:.1f} s the get gives", "the block" if status == 200 else answer["error"])
    ready = (await net.ask(holder, "/readyz"))[0]
    print(f"the holder's /readyz gives {ready}, with {await net.uplink(holder):.2f} Mbps")
    return answer == block and took < 12


async def trial(net, has_trigger):
    asker, *holders = await net.begin()
    net.go(net.chain())
    await sleep(3)
    for holder in holders[:3]:
        if not await is_served(net, holder, asker, has_trigger):
            return False
    return True


conclude(Busy, trial)
