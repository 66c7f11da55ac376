"""A DAG mempool runs faster than its estimate of a slot, so it has many blocks that are past their
slots and within their ten minutes. 70,000 are empty, and then come 20 with data and certificates.

Each validator in turn is wiped, and the next only when all are ready. Each is ready without some of
the 20, so in the end nobody has those. With `--control` there are 56,000 empty blocks.
`$VALIDATORS` may be 2 or 4."""

import os
import signal
import time

from dag import Network, conclude, until, waits_for

COUNT = int(os.environ.get("VALIDATORS", 2))


def trial(has_trigger):
    with Network(COUNT, "--proposers-per-slot", "all", "--told-slots", "--slot-ms", 50) as network:
        network.start_all()
        began, slot, blocks = time.monotonic(), (70_000 if has_trigger else 56_000) // COUNT, {}
        network.idle(1, slot)
        # A clean restart ends the backlog that this haste has left on the links.
        network.each(lambda node: network.kill(node, signal.SIGTERM))
        network.each(network.start)
        network.each(lambda node: network.tell(node, slot))
        network.ready(network.nodes)
        time.sleep(7)
        published_at = time.monotonic()
        print(f"{COUNT * slot} empty blocks took {published_at - began:.0f} s")
        slots = range(slot, slot + 20 // COUNT)
        for slot in slots:
            network.each(lambda node: network.tell(node, slot))
            for node in network.nodes:
                block = os.urandom(2000)
                blocks[network.publish(node, slot, block)] = block
        # Ten minutes of these slots are 12,000.
        slots = range(slot + 50, slot + 12_200, 50)
        for slot in slots:
            network.each(lambda node: network.tell(node, slot))
        network.publish(0, slot, b"last")

        def held(node):
            return sum(bool(network.custody(node, root)) for root in blocks)

        until(lambda: network.each(held) == [20] * COUNT, 20, "not all have the blocks")
        was_short = False
        for node in network.nodes:
            network.kill(node)
            network.wipe(node)
            wiped_at = time.monotonic()
            network.start(node)
            network.tell(node, slot)
            if not waits_for(lambda: all(map(network.is_ready, network.nodes)), 100):
                print(f"node {node} is still not ready, so no other is wiped")
                break
            was_short |= held(node) < 20
            print(
                f"node {node} is ready {time.monotonic() - wiped_at:.0f} s after its wipe. Of the"
                f" 20 blocks, the nodes have {network.each(held)}"
            )

        answers = network.each(lambda root: network.get(0, root, 13_000), blocks)
        lost = [
            answer
            for answer, block in zip(answers, blocks.values(), strict=False)
            if answer != block
        ]
        age = time.monotonic() - published_at
        print(
            f"{age:.0f} s after they were certified, {len(lost)} of 20 blocks cannot be had:"
            f" {set(lost)}. The nodes have {network.each(held)}"
        )
        assert not lost or age < 590, "the ten minutes are over"
        return not lost and not was_short


conclude(trial)
