"""A follower's only upstream loses its segments while it runs, and fetches them again over a slow
link. It still gives every header. The follower is ready, and holds the block. But its `/header` of
any past block hangs for 12 s, and ends with 503 `catching_up`. So does `/certificate` by root. That
lasts until the upstream has refilled. Before surveys, both came at once.

Promise: "ask again" is for a node that is overloaded, has not caught up, or cannot read what it
holds, and a follower "waits up to 5 s for a slow" upstream (docs/guarantees.md, 2). A follower
gathers a certificate for any retained block (P36).

Cause: a past slot's header now waits for a survey, which needs the end of the upstream's list.
`Keeper::end_of_list` (custody/src/keeper/repairing/knowledge.rs) gives a follower `Unread` while
any block is awaited. The upstream's summary says that it lacks no header, so the follower is ready.

With --control the upstream keeps its segments."""

import os

from shared import conclude, join, now, sh, sleep


async def trial(rig, has_trigger):
    proposer, upstream, *_ = await rig.begin()
    follower = await join(rig, "follower", upstream)
    await follower.start()
    await rig.wait_ready([follower])
    for _ in range(5):
        slot = await rig.reach(rig.clock_slot() + 1)
        root, _ = await proposer.certify(slot, os.urandom(4_000_000))
    assert (await follower.ask(f"/v1/blocks/{root}?timeout_ms=20000"))[0] == 200
    await sleep(3)
    downlink = ("dev", f"h{upstream.index}", "root")
    sh("tc", "qdisc", "add", *downlink, "tbf", "rate", "3mbit", "burst", "20k", "latency", "50ms")
    for segment in (upstream.home / "data").glob("*.custody") if has_trigger else ():
        segment.unlink()
    await sleep(4)
    is_withheld = False
    for host in (upstream, follower):
        for call in ("header", "certificate"):
            began, (status, _) = now(), await host.ask(f"/v1/blocks/{root}/{call}")
            took, ready = now() - began, await host.is_ready()
            print(f"node {host.index}, {ready=}: /{call} gives {status} after {took:.1f} s")
            is_withheld |= host is follower and ready and status != 200
    sh("tc", "qdisc", "del", *downlink)
    await rig.wait_ready([upstream, follower], 60)
    return is_withheld or (await follower.ask(f"/v1/blocks/{root}/header"))[0] != 200


conclude(trial, 4, "--slot-ms", 1000, "--schedule", 0)
