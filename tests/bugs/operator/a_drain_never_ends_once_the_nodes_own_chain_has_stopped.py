"""The chain tells the slots, and has run for over a retention. An operator stops the chain's
process on one host, and ten slots later drains that host's node. All other validators are up and
ready. The drain waits for ever for the oldest blocks.

The control goes on telling the node its slots."""

import os
import threading
import time

from operators import Network, conclude


def trial(has_trigger):
    with Network(
        4, "--told-slots", "--schedule", "0,1,2", "--slot-ms", 200, "--retained-slots", 100
    ) as net:
        net.start_all()
        slots, is_over = {}, threading.Event()

        def play(slot, nodes):
            net.advance(slot, nodes)
            slots[net.publish(slot % 3, slot, os.urandom(5000))] = slot
            time.sleep(0.2)

        for slot in range(1, 131):
            play(slot, [0, 1, 2] if has_trigger and slot > 120 else None)

        def go_on():
            for slot in range(131, 1000):
                if not is_over.is_set():
                    play(slot, [0, 1, 2] if has_trigger else None)

        chain, began = threading.Thread(target=go_on), time.monotonic()
        chain.start()
        try:
            code, said = net.swell(3, "drain", "--timeout", 70)
        finally:
            is_over.set()
            chain.join()
        print(
            f"after {time.monotonic() - began:.1f} s, in slot {max(slots.values())}, swell drain"
            f" exits with {code}: {said.splitlines()[-1]}"
        )
        print(
            "it waits for the blocks of the slots",
            sorted(slots[root] for root in net.call(3, "/v1/drain")[1]["roots"]),
        )
        return code == 0


conclude(trial)
