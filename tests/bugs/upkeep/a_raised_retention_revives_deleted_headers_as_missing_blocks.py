"""After the retention is raised, every node reports blocks as lost that had simply expired.

A chain runs for over a retention, and its first block is deleted. `retained_slots` is raised and
all nodes restart. Nothing fails. A get of that block now says "missing", even if it names the
slot. `swell status` says "no peer gives" it, which the manual tells operators to take for a loss.
One node lists the block, and the others call its slot expired. That happens to the first and the
last block of each span in the witness record, so to one for each proposer at least, and lasts
until the new retention has passed their slots.

Promise: P16, "A get of a deleted root says expired, and not missing"; U99. It is W67 by another
route.
Cause: each start asks peers what its key has signed, and the headers from their witness records go
to `Keeper::on_header`. `objection` (custody/src/keeper/headers.rs) calls a header stale by the
present retention alone, and ignores `deleted_before` and the tombstones. The header becomes a
claim, so `retained_from` no longer counts the deletion.

The control restarts all nodes with the same retention.
"""

import time

from upkeep import Network, conclude, fill, restart, until


def trial(has_trigger):
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", 100)
    with Network(4, *flags) as net:
        net.start_all()
        root = fill(net, range(1, 141))[1]

        def get():
            return net.ask(0, f"/v1/blocks/{root}?slot=1&timeout_ms=2000")

        until(lambda: get() == "expired", 20, "the block has not expired")
        restart(net, net.validators, retained=1000 if has_trigger else 100)
        net.reach(140)
        net.ready(*net.validators)
        time.sleep(20)
        lost, got = net.status(0)["unobtainable_roots"], get()
        print(f"the get said expired, and now says {got}; the status names {len(lost)} lost blocks")
        return got == "expired" and not lost


conclude(trial)
