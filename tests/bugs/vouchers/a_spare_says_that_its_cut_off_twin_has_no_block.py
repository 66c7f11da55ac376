"""A proposer has a spare that stands by. It publishes on time, as its link fails for 6 s, and the
spare takes over. Readers at the spare and at the other validators are told that the slot is over
and has no block. The link returns, and a second reader gets the block.

Promise: cutting off a node never costs a right answer. `abandoned` is final, and the end for a
block that may yet come is `missing` (U61).

Cause: custody/src/custody/closing.rs takes the word of any process with the proposer's key, even
for slots in which it stood by. `has_heard_proposer` is true at once for the node's own key.
`ask_proposer` takes the slot and the list of whichever twin has the link.

With --control the proposer has no spare."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from questions import certify, crowd, stream_end


def trial(has_trigger):
    with ThreadPoolExecutor(8) as pool, crowd.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        spares = [net.add(0)] if has_trigger else []
        net.start(*spares)
        time.sleep(8)
        certify(net, 0)
        slot = net.wait_for_slot(net.slot() + 1)
        time.sleep(0.3)
        crowd.split([0])
        path = f"/v1/slots/{slot}/block?wait=dispersed&timeout_ms=25000"
        publishing = pool.submit(net.call, 0, path, os.urandom(2000))
        readers = {it: pool.submit(stream_end, net, it, slot, 20_000) for it in [1, 2, 3, *spares]}
        time.sleep(float(os.environ.get("CUT_SECONDS", 6)))
        crowd.heal()
        ends = {node: reader.result() for node, reader in readers.items()}
        crowd.say("readers were told", ends, "and the publish got", publishing.result()[0])
        assert stream_end(net, 1, slot, 12_000) == "available", "the block has not come"
        return "abandoned" not in ends.values()


crowd.conclude(trial)
