"""Among 136 validators, a partition parts 20 (15% of the stake) from the rest, which certify a
block. The 20 must say "ask again", as they do among 128. But they say that nobody has signed the
root, and that the slot has had no block.

The control has 128 validators, and the same share of them is cut off."""

import collections
import os
import time

from crowd import Network, conclude, each, say, split


def trial(is_large):
    count = 136 if is_large else 128
    with Network(count, "--slot-ms", 2000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        minority = net.nodes[-(count * 15 // 100) :]
        split(minority)
        time.sleep(10)
        slot = net.wait_for_slot(net.slot() + 1)
        root = net.publish(0, slot, os.urandom(2000), "?wait=dispersed&timeout_ms=20000")
        net.wait_for_slot(slot + 10)

        def ask(node):
            header, (status, listed) = (
                net.call(node, f"/v1/blocks/{root}/header")[0],
                net.call(node, f"/v1/slots/{slot}/blocks"),
            )
            return (
                f"header {header}",
                f"list {listed['blocks'] if status == 200 else status}",
                f"ready {net.is_ready(node)}",
            )

        answers = collections.Counter(each(ask, minority).values())
        say(f"ten slots after slot {slot} was certified, the minority says", dict(answers))
        return all(header != "header 404" for header, _, _ in answers)


conclude(trial)
