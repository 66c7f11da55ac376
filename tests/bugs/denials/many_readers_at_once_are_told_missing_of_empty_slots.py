"""A proposer has left every second slot empty. A client reads those slots, 48 at a time. Nothing
fails, yet some readers are told `missing` within a tenth of a second, and the others `abandoned`.

Promise: a slot is `missing` only if its proposer is silent, was never named or has restarted, and a
reader waits 1.5 s for a silent one (docs/embedding.md).

Cause: `Closing::keep` (custody/src/custody/closing.rs) keeps 16 words of a proposer, so a word is
gone before its reader looks. The question then has nobody left to answer and is not sent again
within `ASK_GAP`, which `has_heard_proposer` takes for silence.

With --control the client reads 4 at a time."""

import os
import time
from collections import Counter
from functools import partial

from common import NO_ROOT, crowd, stream_end


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 2000, "--told-slots", schedule=[0]) as net:
        net.start(*net.nodes)
        net.advance(1, net.nodes)
        net.ready(net.nodes)
        for slot in range(1, 104):
            net.advance(slot, net.nodes)
            if slot % 2:
                net.publish(0, slot, os.urandom(1000))
        ends = Counter()
        for node in [1, 2, 3] * 6:
            time.sleep(1.2)
            assert net.call(node, f"/v1/blocks/{NO_ROOT}/header")[0] == 404
            read = partial(stream_end, net, node, timeout_ms=20_000)
            ends.update(crowd.each(read, range(4, 100, 2), 48 if has_trigger else 4).values())
        crowd.say("the readers of empty slots are told", dict(ends))
        return set(ends) == {"abandoned"}


crowd.conclude(trial)
