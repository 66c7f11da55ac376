"""With told slots, a drain never offers a new supply while over a third of the stake is down.

Two of five validators are down. The two other peers are healthy, and hold the third that a drain
needs. They are never offered the block, and `swell drain` blames them. A sole copy on a dying disk
cannot be handed over.

Promise: U94 and U144: a drain needs confirmations from validators with over a third of the stake.
Cause: `Keeper::offer` (custody/src/keeper/handover.rs) leaves out a pin until it has a slot, and
`give_slots` needs a poll of two thirds for that. Peers could adopt a term with no slot.

In the control the block is supplied before the two go down.
"""

import time

from network import Network, conclude


def trial(has_trigger):
    with Network(5, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        net.reach(1)
        net.publish(0, 1, b"first")
        if not has_trigger:
            net.supply(0, b"sole copy")
        time.sleep(3)
        net.kill(3)
        net.kill(4)
        if has_trigger:
            net.supply(0, b"sole copy")
        code, said = net.swell(0, "drain", "--timeout", 60)
        print(f"swell drain exits with {code}: {said}")
        return code == 0


conclude(trial)
