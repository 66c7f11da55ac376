"""Four validators with default settings, and a hot spare for one. The active process has heard of
the spare.

The active process loses its whole network 0.2 s before its turn. It is still ready, so the chain
publishes there, and it signs. About 3 s later the spare is the one that is ready. The chain
publishes its block for the same slot there, and it signs too.

With --control the cut comes 0.5 s after the publish, so peers have seen the first header."""

import os
import time

from nodes import Network, conclude, cut, happens, heal, until


def trial(has_trigger):
    with Network(4, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        net.publish(0, net.slot(), os.urandom(100_000))
        spare = net.add_spare(0)
        net.start(spare)
        until(lambda: net.stands_by(spare), 20, "the spare does not stand by")
        events = [net.events(node) for node in (1, 2, 3)]
        slot = net.slot() + 2
        net.wait_for_slot(slot, -0.2)
        if has_trigger:
            cut([0])
        net.wait_for_slot(slot, 0.02)
        print(
            "ready at the start of the slot: the active",
            net.is_ready(0),
            "- the spare",
            net.is_ready(spare),
        )
        first, said = net.offer(0, slot, os.urandom(100_000))
        print(f"slot {slot} at the active process: {said} {first}")
        if not has_trigger:
            time.sleep(0.5)
            cut([0])
        happens(lambda: net.is_ready(spare), 9)
        print(
            f"{time.time() - net.genesis - 6 * slot:.1f} s into the slot, ready: the active",
            net.is_ready(0),
            "- the spare",
            net.is_ready(spare),
        )
        second, said = net.offer(spare, slot, os.urandom(100_000), "?wait=dispersed")
        print(f"slot {slot} at the spare: {said} {second}")
        if not (first and second):
            return True
        for node, root in ((0, first), (spare, second)):
            header = net.call(node, f"/v1/blocks/{root}/header")[1]
            print(
                "signed header:",
                {
                    name: str(header.get(name))[:16]
                    for name in ("slot", "proposer", "root", "signature")
                },
            )
        # What follows only shows the harm. The first header gets out once its process has links
        # again.
        heal()

        def is_reported():
            return any("equivocation" in str(event) for seen in events for event in seen)

        if not happens(is_reported, 6):
            net.kill(spare)
        print("peers report an equivocation:", happens(is_reported, 20))
        return False


conclude(trial)
