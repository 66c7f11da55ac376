"""A chain tells the slots, and is in slot 8. Slot 5 was empty, its proposer has signed that, and
readers are told `abandoned`. The proposer is stopped cleanly and started on the same disk. Its
chain resumes in slot 6, and publishes the block of slot 5. That gets a certificate, and the same
nodes now tell readers `available`.

Promise: a restart never costs a right answer (B12). `abandoned` is final, and the proposer has
signed that it "will have none".

Cause: `give_word` (custody/src/custody/closing.rs) records nothing, and the signer does not know
of it. Peers hold the word, and still sign receipts.

With --control the proposer is not restarted, and refuses the block."""

import os
import signal
import time

from common import crowd, stream_end


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 2000, "--told-slots", schedule=[0]) as net:
        net.start(*net.nodes)
        net.advance(1, net.nodes)
        net.ready(net.nodes)
        net.publish(0, 1, os.urandom(1000))
        for slot in range(2, 9):
            net.advance(slot, net.nodes)
            time.sleep(0.5)
        first = [stream_end(net, node, 5, 5000) for node in (1, 2, 3)]
        if has_trigger:
            net.kill(0, how=signal.SIGTERM)
            net.start(0)
            net.advance(6, [0])
            time.sleep(2)
        status, _ = net.call(0, "/v1/slots/5/block?wait=dispersed&timeout_ms=12000", b"late")
        then = [stream_end(net, node, 5, 5000) for node in (1, 2, 3)]
        crowd.say("readers are told", first, "; the publish gives", status, "; and then", then)
        return not ("abandoned" in first and "available" in then)


crowd.conclude(trial)
