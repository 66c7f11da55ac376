"""The chain names its proposers. One validator is killed, misses five slots, and starts again.

It becomes ready, and has every block of those slots in custody. But it answers 200 with an empty
list for each of them, and calls each block's header and certificate `missing`. With `--control` it
is not killed."""

import os
import time

from dag import ASK_AGAIN, Network, conclude, word


def trial(has_trigger):
    with Network(
        4, "--proposers-per-slot", "all", "--told-slots", "--told-proposers", "--slot-ms", 200
    ) as network:
        network.start_all()
        up, proposers, roots = [0, 1, 2, 3], [0, 1, 2], {}
        for slot in range(1, 13):
            if has_trigger and slot == 5:
                network.kill(up.pop())
            if has_trigger and slot == 10:
                network.start(3)
                up.append(3)
            network.each(lambda node: network.tell(node, slot, proposers), up)
            roots[slot] = network.each(
                lambda node: network.publish(node, slot, os.urandom(2000)), proposers
            )
            time.sleep(0.2)
        network.ready([3])
        time.sleep(15)

        wrong = 0
        for slot in range(5, 10):
            status, listed = network.call(3, f"/v1/slots/{slot}/blocks")
            listed = {block["root"] for block in listed["blocks"]} if status == 200 else set()
            root = roots[slot][0]
            header, certificate = (
                network.call(3, f"/v1/blocks/{root}/header"),
                network.certificate(3, root, slot=slot, timeout_ms=1000),
            )
            print(
                f"slot {slot}: the list is {status} with {len(listed)} of 3 certified blocks. Of"
                " the first block, custody has",
                f"{network.custody(3, root)} chunks, the header is {word(header)}, and the"
                f" certificate is {word(certificate)}",
            )
            wrong += status not in ASK_AGAIN and not listed >= set(roots[slot])
            wrong += 404 in (header[0], certificate[0])
        return wrong == 0


conclude(trial)
