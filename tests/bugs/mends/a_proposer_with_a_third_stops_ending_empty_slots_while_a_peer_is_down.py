"""The proposer has 40% of the stake, and its peers 30%, 20% and 10%. The last two are down. With
70% up, both nodes are ready. But at the proposer, a reader of a slot in which it has published
nothing is told *missing*, and not *abandoned*.

Promise: P21, and B9 (30% may be offline).
Cause: `has_jumped` (custody/src/custody/closing.rs) holds if `View::proven` is far behind. That
stands still unless the peers that answer hold over a third by themselves.

With --control the peer with 10% stays up."""

import time

from rigs import asking, crowd


def trial(has_trigger):
    flags = ("--slot-ms", 200, "--retained-slots", 100)
    with crowd.Network(4, *flags, stakes=[4, 3, 2, 1], schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        asking.certify(net, 0)
        net.kill(*([2, 3] if has_trigger else [2]))
        time.sleep(15)
        ends = []
        for node in (0, 1):
            net.ready([node])
            slot = net.wait_for_slot(net.slot() + 1)
            ends.append(asking.stream_end(net, node, slot, 15_000))
            crowd.say(f"node {node}, slot {slot}:", ends[-1])
        return ends == ["abandoned"] * 2


crowd.conclude(trial)
