"""A block is supplied to the previous release in slot 300, which every node has been told. All
nodes are upgraded as CHANGELOG.md says. The chains restart with them, replay from their snapshot at
slot 150, and go on slowly from slot 300. The block is deleted before slot 320, though it was
promised until slot 400.

The control does all the same on the new release alone, so that the restart migrates nothing."""

import os
import time

from operators import SWELL, SWELL_OLD, Network, conclude


def trial(has_trigger):
    first = SWELL_OLD if has_trigger else SWELL
    with Network(
        4,
        "--told-slots",
        "--told-proposers",
        "--slot-ms",
        200,
        "--retained-slots",
        100,
        program=first,
    ) as net:
        net.start_all(program=first)
        for slot in range(1, 301):
            net.advance(slot, proposer=slot % 4)
            if slot % 10 == 0:
                net.publish(slot % 4, slot, os.urandom(2000))
        block = os.urandom(50_000)
        root = net.supply(0, block)
        time.sleep(2)

        def show(when):
            listed = net.call(0, f"/v1/blocks/{root}/custody")[1]
            print(
                f"{when}: /custody has slot {listed.get('slot')} and"
                f" {len(listed.get('chunks', []))} chunks"
            )

        show("in slot 300")
        for node in net.nodes:
            assert net.stop(node) == 0
        for node in net.nodes:
            net.start(node)
            net.advance(150, [node])
        time.sleep(2)
        for slot in range(151, 301):
            net.advance(slot)
            time.sleep(0.01)
        net.ready(net.nodes)
        show("in slot 300 again")
        for slot in range(301, 317):
            net.advance(slot, proposer=slot % 4)
            net.publish(slot % 4, slot, os.urandom(2000))
            time.sleep(2)
        show("in slot 316")
        answers = [net.get(node, root, 3000) for node in (0, 1)]
        print(
            "gets at the node that confirmed it, and at another:",
            ["the block" if it == block else it for it in answers],
        )
        return answers[0] not in ("missing", "expired")


conclude(trial)
