"""A leaver that makes way for a joiner, as the manual says, has its supplies called missing.

One of 14 validators is supplied with blocks, and then leaves. A joiner takes its address, so it is
restarted on another port and kept up. The joiner's entry gives that address by name, and the
leaver's gave it by number. The leaver is ready, and has the blocks. But the validators to which it
has no link call them missing.

Promise: P10, a client that keeps asking gets a block within 12 s; U45; docs/operating.md, "Keep a
leaver up for the retention ... If a joiner takes its address, restart the leaver with another
`--listen` and `--api`".
Cause: a leaver links to every validator only if the text of its address is in the new set
(`is_taken` in live/src/overlay/mod.rs). Otherwise it keeps a few links, and the others dial its
old address. `Pacer::ask_relays` asks relays only for validators that have no address.

In the control both entries spell the address alike.
"""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from network import PORT, Network, conclude


def trial(has_trigger):
    with Network(14, "--schedule", 0, "--slot-ms", 1000) as net:
        net.start_all()
        *others, leaver = net.validators
        blocks = [os.urandom(20_000) for _ in others]
        roots = [net.supply(leaver, block) for block in blocks]
        address = f"{'localhost' if has_trigger else '127.0.0.1'}:{PORT + leaver}"
        joiner, begins = net.join("--address", address), net.slot() + 3
        net.change_roster(
            "--remove", net.keys[leaver], "--add", net.entry(joiner), "--at-slot", begins
        )
        net.reach(begins)
        net.stop(leaver)
        moved = net.spare(leaver)
        shutil.move(net.disk(leaver), net.disk(moved))
        leaver = moved
        net.start(leaver)
        net.start(joiner, "--listen", address.replace("localhost", "127.0.0.1"))
        net.ready(leaver, joiner)
        for _ in range(45):
            slot = net.slot() + 1
            net.reach(slot)
            net.publish(0, slot, os.urandom(1000))
        assert net.is_ready(leaver) and net.get(leaver, roots[0]) == blocks[0]
        print("the leaver is ready, with", len(net.status(leaver)["peers"]), "links")
        with ThreadPoolExecutor(len(others)) as pool:
            got = list(pool.map(lambda node: net.get(node, roots[node], 13_000), others))
        print("gets of 13 s:", [it if isinstance(it, str) else "ok" for it in got])
        return got == blocks


conclude(trial)
