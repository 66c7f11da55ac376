"""By the clock, a drained and replaced disk calls the slots of a longer retention expired.

A block is certified under a retention of 3,000 slots, which is lowered to 100. Over 100 slots
later its proposer's disk is drained and replaced. The node is ready, and calls the slot
expired, while its peers list the block. That is a race, so the disk is replaced up to four times.

Promise: P13, P103 and B13. "A block stays owed for the retention under which it was confirmed."
It is L63 by another route: with a drain, and after the lower retention has passed the block.
Cause, by reading: `listed_time` (custody/src/keeper/judging/prolonged.rs) cuts the first lister's
term to the present retention, and `judge` makes a copy of that on one peer's word. `prolong_copy`
lets a stated term wait only for a published claim (`is_accepted`), and equal digests then hide
the other peers' terms. Where no time is promised, the first listing makes no copy.

The control restarts the node on its disk.
"""

from upkeep import Network, conclude, fill, replace_disk, restart, until


def trial(has_trigger):
    with Network(4, "--schedule", 0, "--slot-ms", 100, "--retained-slots", 3000) as net:
        net.start_all()
        slot = net.slot() + 5
        root = fill(net, [slot])[slot]
        net.reach(slot + 20)
        restart(net, net.validators, retained=100)
        net.ready(*net.validators)
        net.reach(slot + 160)
        for _ in range(4):
            if has_trigger:
                replace_disk(net, 0, slot)
            else:
                restart(net, [0])
            net.ready(0)
            until(lambda: net.listed(0, slot) != "catching_up", 20)
            listed = net.listed(0, slot)
            print("the node is ready, and lists", listed)
            assert net.listed(1, slot) == [root]
            if listed != [root]:
                return False
        return True


conclude(trial)
