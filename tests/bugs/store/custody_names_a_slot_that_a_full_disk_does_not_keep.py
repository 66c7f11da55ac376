"""While the disk is full, /custody says that a supplied block was saved for the current slot. It is
deleted up to 100 slots sooner.

The supply is the last thing that fits on the disk. With --control there is room to spare."""

import os
import time

from disks import Network, conclude, small_disk


def trial(has_trigger):
    with (
        Network(4, "--told-slots", "--slot-ms", 100, "--retained-slots", 100) as net,
        small_disk(net, 0, 16) as leave,
    ):
        net.start_all()
        net.advance(1)
        net.supply(0, os.urandom(100_000))
        time.sleep(3)
        # A supply is saved in two steps: the block, and then 8 kB with its slot.
        leave(sum(net.segments(0).values()) - 8192 if has_trigger else None)
        root, named = net.supply(0, os.urandom(100_000)), 0
        for slot in range(2, 195):
            net.advance(slot)
            time.sleep(0.1)
            status, listing = net.call(0, f"/v1/blocks/{root}/custody")
            if status == 200 and listing["chunks"] and listing["slot"] is not None:
                named = max(named, listing["slot"])
            if slot < named + 100 and net.call(0, f"/v1/blocks/{root}/chunks/0")[0] == 404:
                print(
                    f"/custody has acknowledged the chunks for slot {named}, so they are owed until"
                    f" slot {named + 100}"
                )
                print(
                    f"in slot {slot} chunk 0 gives 404, /custody gives {listing}, and a get says"
                    f" {net.get(0, root)!r:.20}"
                )
                return False
        return True


conclude(trial)
