"""Two of four validators are away. A small proposer's block is certified by the one other that is
up, which then drains. Meanwhile the proposer publishes the same bytes in eight more slots, as a
chain does that retries a payload.

The drain drops the block: `/custody` lists no chunk of it, and `safe_to_wipe` is true, though only
a tenth of the stake has confirmed it. The disk is wiped, the proposer dies, as it may after
`wait=dispersed`, and the block is lost. With `--control` the bytes are published only seven more
times."""

import os
import time

from dag import Network, conclude, until, waits_for


def trial(has_trigger):
    with Network(
        4, "--proposers-per-slot", "all", "--slot-ms", 500, stakes=[40, 10, 25, 25]
    ) as network:
        network.start_all()

        def slot():
            return int((time.time() - network.genesis) * 2)

        def is_safe():
            return network.call(0, "/v1/drain")[1]["safe_to_wipe"]

        time.sleep(4)
        network.each(network.kill, [2, 3])
        block, first = os.urandom(2000), slot()
        root = network.publish(1, first, block)
        assert network.call(0, "/v1/drain", b"")[0] == 200
        for again in range(first + 1, first + (9 if has_trigger else 8)):
            until(lambda: slot() >= again, 5, "the clock stands")
            network.publish(1, again, block, "")
        waits_for(is_safe, 10)
        print(
            f"with half of the stake away: safe_to_wipe is {is_safe()}, and custody lists"
            f" {network.custody(0, root)} chunks"
        )

        has_waited = not is_safe()
        if has_waited:
            network.each(network.start, [2, 3])
            until(is_safe, 60, "the drain does not end")
        network.kill(0)
        network.wipe(0)
        network.kill(1)
        network.each(network.start, [0] if has_waited else [0, 2, 3])
        network.ready([0, 2, 3])
        answers = network.each(lambda node: network.get(node, root, 13_000), [0, 2, 3])
        print(
            "gets at the nine tenths of the stake that are up:",
            ["the block" if answer == block else answer for answer in answers],
        )
        return answers == [block] * 3


conclude(trial)
