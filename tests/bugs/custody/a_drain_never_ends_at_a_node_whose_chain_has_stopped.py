"""Told slots, 100 retained, no fault in Swell. An operator stops node 3's chain, and drains the
node ten slots later.

The other three go on, and are ready. The drain never ends, not even when all of the node's blocks
have expired at its peers. With --control the node's chain goes on telling it the slots."""

import os
import time

from nodes import Network, conclude


def trial(has_trigger):
    with Network(
        4, "--told-slots", "--schedule", "0,1,2", "--slot-ms", 200, "--retained-slots", 100
    ) as net:
        net.start_all()
        for slot in range(1, 400):
            net.advance(slot, [0, 1, 2] if has_trigger and slot > 120 else None)
            net.publish(slot % 3, slot, os.urandom(2000), "")
            time.sleep(0.19)
            if slot == 130:
                assert net.call(3, "/v1/drain", b"")[0] in (200, 202, 204)
            if slot > 130:
                drain = net.call(3, "/v1/drain")[1]
                if drain["safe_to_wipe"]:
                    print(f"safe to wipe in slot {slot}")
                    return True
                if slot % 60 == 15:
                    print(
                        f"slot {slot}: {len(drain['roots'])} roots are left; peers ready:"
                        f" {[net.is_ready(node) for node in range(3)]}"
                    )
        return False


conclude(trial)
