"""Three validators of six are behind NAT. A set that begins much later gives one of them an
address, to which it has yet to move. From that announcement on, another validator behind NAT cannot
get a block that is supplied there. Nothing has failed.

Promise: a validator may move at any time between the announcement and the set's first slot (U80). A
client that keeps asking gets, within 12 s, a block that a reachable validator holds (P10, U45).

Cause: `Membership::is_hidden` (types/src/membership.rs) goes by the newest set, even if that has
not begun. So the asker only dials the coming address, and relays leave the holder out (`ask_relays`
and `covers` in custody/src/search/pacing.rs).

With --control the coming set leaves the holder behind NAT.
"""

import os

from rig import conclude, now, sleep


async def trial(rig, has_trigger):
    for entry in rig.entries[3:]:
        del entry["address"]
    rig.drop(*(f"ip daddr 10.77.{index}.2 ct state new" for index in (3, 4, 5)))
    hosts = await rig.begin()
    holder, asker, new = hosts[3], hosts[4], rig.new_set(10_000, hosts)
    if has_trigger:
        new["validators"][3] = rig.entries[3] | {"address": f"{holder.ip}:7500"}
    for host in hosts:
        await host.give(new)
    await sleep(3)
    status, supplied = await holder.ask("/v1/blocks", os.urandom(100_000))
    assert status == 200, supplied
    began = now()
    status, answer = await asker.ask(f"/v1/blocks/{supplied['root']}?timeout_ms=30000")
    print(f"after {now() - began:.1f} s:", status, answer if status != 200 else "")
    assert (await hosts[0].ask(f"/v1/blocks/{supplied['root']}"))[0] == 200
    return status != 200


conclude(trial, 6, "--slot-ms", 1000, "--schedule", 0)
