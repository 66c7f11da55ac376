"""Among 136 validators, a partition parts 40 (29% of the stake) from the rest. The rest certify a
block whose bytes were also published over a retention ago. The 40 must say "ask again", as they do
among 128, and never *expired*.

The control has 128 validators, and the same share of them is cut off."""

import collections
import os
import time

from crowd import Network, conclude, each, heal, say, split


def trial(is_large):
    count = 136 if is_large else 128
    with Network(
        count, "--told-slots", "--retained-slots", 100, "--slot-ms", 2000, schedule=[0]
    ) as net:
        net.start(*net.nodes)
        net.advance(1, net.nodes)
        net.ready(net.nodes)
        block = os.urandom(2000)
        root = net.publish(0, 1, block)
        for slot in range(2, 126, 2):
            net.advance(slot, net.nodes)
        net.ready(net.nodes)
        time.sleep(5)
        minority = net.nodes[-(count * 30 // 100) :]
        [node for node in net.nodes if node not in minority]
        split(minority)
        time.sleep(12)
        # Each side's chain goes on telling slots.
        net.advance(125, net.nodes)
        assert net.publish(0, 125, block, "?wait=dispersed&timeout_ms=20000") == root
        say(
            "slot 125 has a certificate; links in the minority:",
            sorted(len(net.status(node)["peers"]) for node in minority),
        )
        answers = each(lambda node: net.get(node, root, 4000), minority)
        say("the minority says", collections.Counter(map(str, answers.values())))
        say(
            "its /header says",
            collections.Counter(
                each(
                    lambda node: str(net.call(node, f"/v1/blocks/{root}/header"))[:60], minority
                ).values()
            ),
        )
        say(
            "its lists say",
            collections.Counter(
                each(
                    lambda node: str(net.call(node, "/v1/slots/125/blocks"))[:60], minority
                ).values()
            ),
        )
        say("ready:", sum(map(net.is_ready, minority)))
        heal()
        assert net.get(1, root) == block
        return "expired" not in answers.values()


conclude(trial)
