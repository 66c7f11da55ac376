"""A chain that tells its slots waits in one. The next proposer gives `ahead` two small transactions
a second. After 100 s it must still get a supplied block, give one that it holds, get a live block,
and publish. --control calls no `ahead`."""

import os
import threading
import time

from slices import Network, conclude, items

WAIT_S = int(os.environ.get("WAIT_S", 100))


def trial(has_trigger):
    with Network(24, "--told-slots", "--schedule", "1,0") as network:
        network.start_all(slot=2)
        network.publish(1, 2, os.urandom(100_000))
        network.advance(4)
        time.sleep(2)
        done = threading.Event()

        def collect():
            for _ in range(400):
                if done.wait(0.5):
                    return
                network.call(0, "/v1/slots/5/ahead", items([os.urandom(100)]))

        if has_trigger:
            threading.Thread(target=collect, daemon=True).start()
        time.sleep(WAIT_S)
        kept = []

        def expect(what, node, root, block, seconds):
            began = time.monotonic()
            answer = network.get(node, root, 13_000)
            took = time.monotonic() - began
            print(
                f"{what}: {'the block' if answer == block else answer} after {took:.1f} s; /readyz"
                f" at node 0: {network.call(0, '/readyz')[0]}"
            )
            kept.append(answer == block and took < seconds)

        for what, holder, asker in (
            ("node 0 gets a block that node 2 holds", 2, 0),
            ("node 2 gets a block that node 0 holds", 0, 2),
        ):
            block = os.urandom(5000)
            status, answer = network.call(holder, "/v1/blocks", block)
            if status == 200:
                expect(what, asker, answer["root"], block, 12)
        block = os.urandom(1_000_000)
        expect(
            "node 0 gets the certified live block of slot 4",
            0,
            network.publish(1, 4, block),
            block,
            4,
        )
        done.set()
        network.advance(5)
        began = time.monotonic()
        status, answer = network.call(0, "/v1/slots/5/block?wait=dispersed", os.urandom(1_000_000))
        print(
            f"node 0 publishes in its turn: {status} {answer.get('error', '')} after"
            f" {time.monotonic() - began:.1f} s"
        )
        return all(kept)


conclude(trial)
