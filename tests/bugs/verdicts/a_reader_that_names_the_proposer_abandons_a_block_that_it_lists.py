"""A chain names its proposers. Only the proposer enters one slot, and publishes there. Nothing
fails. A reader that passes `proposer=` is told by the other validators that the slot is abandoned,
though they hold that proposer's header and were never told whose slot it is. A reader that names
nobody is told `missing`. The chain then names the proposer, and the block is certified.

Promise: `abandoned` is final. A slot is `missing` if its proposer "was never named, since its block
may yet come" (docs/embedding.md, U61).

Cause: with a proposer, `sight_stream` (node/src/driver/streams.rs) ignores `is_untold`. It takes a
header that is ruled out, which only means that it has no certificate yet, for no header at all.

With --control the reader names no proposer."""

import json
import os
import time

from shared import crowd

SKIPPED = 6


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 1000, "--told-slots", "--told-proposers") as net:
        net.start(*net.nodes)
        roots = {}
        for slot in range(1, 13):
            net.advance(slot, [0] if slot == SKIPPED else net.nodes, 0)
            net.ready(net.nodes)
            roots[slot] = net.publish(0, slot, os.urandom(2000), "")
            time.sleep(1)

        def read(node):
            name = f"&proposer={net.keys[0]}" if has_trigger else ""
            _, answer = net.call(node, f"/v1/slots/{SKIPPED}/stream?timeout_ms=8000{name}")
            return json.loads(answer[answer.rindex(b'{"verdict"') :])["verdict"]

        first = crowd.each(read, net.nodes)
        for node in net.nodes:
            assert net.call(node, f"/v1/slots/{SKIPPED}/proposer", {"key": net.keys[0]})[0] == 204
        assert net.call(0, f"/v1/blocks/{roots[SKIPPED]}/certificate?timeout_ms=15000")[0] == 200
        crowd.say("first:", first, "and once it is certified:", crowd.each(read, net.nodes))
        return "abandoned" not in first.values()


crowd.conclude(trial)
