"""Five validators on links with no cap have three proposers in each slot of 300 ms. Blocks have
about 10 kB, and a quarter are streamed. One node has spells of 4 s in which it loses 55% of its
packets. It then takes its uplink for about 0.4 Mbps, and keeps to that long after the last spell.
Some blocks that it publishes 20 s later, when nothing fails, get no certificate in 6 s. A loss of
30% does the same, less often.

Promise: `wait=dispersed` returns within 5 s, and once faults end a validator certifies its own.

Cause, from reading: `Controller::on_traffic` (live/src/capacity/controller.rs) takes random loss
for `Overloaded`, and lowers the estimate to the little that was being sent. No train raises it
while turns come so often. A block that misses its slot then waits behind all newer ones
(`Turn::Stale`), and nothing is refused as backlogged.

--control leaves out the loss."""

from hosts import Busy, conclude, now, sleep


async def trial(net, has_trigger):
    host = (await net.begin())[0]
    net.go(net.chain())
    await sleep(3)
    if has_trigger:
        rules = [f"ip saddr {host.ip} numgen random mod 100 < 55"]
        await net.spells(host, rules, 10, 0.4)
    healed = now()
    await sleep(28)
    print(f"28 s later, the estimate is {await net.uplink(host):.2f} Mbps")
    later = [(at - healed, took) for at, took in net.waits if at > healed + 3]
    late = [round(at) for at, took in sorted(later) if took > 5]
    print(f"of {len(later)} later blocks, those of these seconds had no certificate in 5 s: {late}")
    return not late


conclude(Busy, trial)
