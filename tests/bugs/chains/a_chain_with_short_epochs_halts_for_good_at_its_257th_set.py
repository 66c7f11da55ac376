"""A chain with told slots and 600 retained ones, whose stakes change every second slot. Each set
names its last slot. The 257th is refused with "add more once some slots have passed". But after its
last slot a node expires nothing, and so never drops a set. Five retentions later all those sets
have long expired, and no node takes a set or signs.

In the control the sets name no last slot. The 257th is refused too, and a set is taken once slots
have passed."""

import time

from nodes import Network, conclude


def trial(has_trigger):
    with Network(
        4,
        "--told-slots",
        "--slot-ms",
        1000,
        "--retained-slots",
        600,
        schedule=[0],
        last_slot=1 if has_trigger else None,
    ) as net:

        def give(first):
            epoch = net.epoch(first, [0]) | ({"last_slot": first + 1} if has_trigger else {})
            answers = [net.call(node, "/v1/epochs", epoch) for node in net.nodes]
            return [answer for answer in answers if answer[0] not in (200, 201, 204)]

        for node in net.nodes:
            assert net.start(node)
        net.advance(0)
        net.ready(net.nodes)
        for slot in range(2, 800, 2):
            if refusals := give(slot):
                break
            net.advance(slot)
        else:
            return True
        print(f"the set of slot {slot}:", refusals[0])
        # Views go on, with no block.
        slots = range(slot + 20, slot + 3000, 20)
        for slot in slots:
            net.advance(slot)
            time.sleep(0.1)
        refusals = give(slot)
        published = net.call(0, f"/v1/slots/{slot}/block", b"a block")
        print(
            f"the set of slot {slot}:",
            refusals[:1] or "taken",
            "; its block:",
            published[0],
            published[1].get("error"),
        )
        return not refusals


conclude(trial)
