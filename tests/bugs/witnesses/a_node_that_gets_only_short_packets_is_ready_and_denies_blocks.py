"""The path to one validator of four, and to a follower, drops all packets of over 150 bytes. Pings
and acknowledgements pass, and soon no header does. Both nodes stay ready. For blocks that were
certified over 4 s before, `/header` gives 404, and the slot's list is 200 and empty.

Promise: a list gives 503 "while it may have missed a header", and a partitioned node calls no
header missing. The threat model lets an attacker drop packets. The known issue allows a second.

Cause: `Tally::is_partitioned` (custody/src/view/tally.rs) and `Upstreams::review` count a link
while it is live, which any packet shows. Neither asks whether a poll on it has lately been
answered.

--control drops only packets of over 1,000 bytes, so that headers pass."""

import os

from hosts import Small, conclude, now, sleep


async def trial(net, has_trigger):
    hosts = await net.begin([[1, 2]])
    certified, denials = [], 0

    async def chain():
        while True:
            slot, root = await net.publish(hosts[0], os.urandom(20_000))
            certified.append((now(), slot, root))

    async def ask(host, slot, root):
        header = (await net.ask(host, f"/v1/blocks/{root}/header"))[0]
        status, listed = await net.ask(host, f"/v1/slots/{slot}/blocks")
        return header, len(listed["blocks"]) if status == 200 else None

    net.go(chain())
    await sleep(6)
    rules = [f"ip daddr {it.ip} ip length > {150 if has_trigger else 1000}" for it in hosts[3:]]
    net.drop(add=rules)
    began = now()
    while now() < began + 20:
        await sleep(1)
        at, slot, root = [it for it in certified if it[0] < now() - 4][-1]
        for host in hosts[3:]:
            header, listed = await ask(host, slot, root)
            if header == 404 or listed == 0:
                denials += 1
                ready = (await net.ask(host, "/readyz"))[0]
                print(f"after {now() - began:.0f} s, of a block {now() - at:.1f} s old,", end=" ")
                print(f"the {host.role} says: /header {header}, {listed} listed, /readyz {ready}")
    net.drop(remove=rules)
    await sleep(12)
    after = [await ask(host, slot, root) for host in hosts[3:]]
    print("afterwards:", after)
    return not denials and after == [(200, 1)] * 2


conclude(lambda: Small(4, "--slot-ms", 500, "--schedule", 0), trial)
