"""A chain with the default retention runs faster than its `slot_ms`. A validator joins 150 slots,
or eight seconds, after a block was certified. Nothing fails.

The joiner is ready. It calls the block's slot expired, and its header and certificate missing,
while every other validator gives them.

Promise: "a chain that runs faster than its `slot_duration` still has the ten minutes"
(docs/embedding.md). A retained block is not called expired, and any node gives its header.
Cause: `Keeper::judge` (custody/src/keeper/judging.rs) settles the header as `is_for_others`, since
its slot is over 100 old and its set lacks the joiner. `Keeper::is_slot_expired` and
`Custody::header` then take the ledger's silence for the word of a quorum.

In the control the validator joins after 10 slots, and is asked in the same slot.
"""

import os
import time

from runbook import Network, conclude


def hurry(net, slots):
    for slot in slots:
        net.reach(slot)
        time.sleep(0.05)


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        hurry(net, range(1, 5))
        root = net.publish(0, 4, os.urandom(50_000))
        start = 154 if has_trigger else 14
        hurry(net, range(5, start))
        joiner = net.join()
        net.change_roster("--add", net.entry(joiner), "--at-slot", 200)
        net.start(joiner)
        hurry(net, range(start, 300))
        net.ready(joiner)
        for node in (0, joiner):
            answers = {
                "list": net.listed(node, 4),
                "reader": net.read(node, 4),
                "header": net.header(node, root),
                "certificate": net.certificate(node, root),
            }
            print(f"node {node}: {answers}")
        return not any(it in ("expired", "missing", "abandoned", []) for it in answers.values())


conclude(trial)
