"""A chain tells its slots faster than `slot_ms`, with the default retention of ten minutes. A
validator is paused while sets begin at slots 10 and 30. At slot 150 it is given the set in force.

For a block of slot 20, which it holds, it gathers no certificate: 504 "too few validators have
signed", with all up. Asked to verify one, it says "give it that set". Given that set, it refuses
with 409 `epoch_order`. Only a restart ends that.

Promise: any validator gathers a certificate for any retained block (P36), and one that is told of
a set late can then use it (docs/embedding.md). A pause costs only time (B12).

Cause: `Driver::set_validators` (node/src/driver/sets/calls.rs) lets a set fill a gap if peers have
shown it as one of the `missed_sets`, but not if they have shown it as `lacked_past`.

With --control the chain stops at slot 100, so that it has not outrun the set.
"""

import signal
import time

from steps import Network, certify, conclude, give, new_set, verify, walk


def trial(has_trigger):
    last = 150 if has_trigger else 100
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        walk(net, range(1, 5))
        net.process[3].send_signal(signal.SIGSTOP)
        stakes, others = dict.fromkeys(net.validators, 1), range(3)
        past, current = (new_set(net, slot, stakes, schedule=[1]) for slot in (10, 30))
        give(net, others, past, current)
        walk(net, range(5, 21), others)
        root, certificate = certify(net, 1, 20)
        walk(net, range(21, last), others)
        net.process[3].send_signal(signal.SIGCONT)
        give(net, [3], current)
        net.reach(last)
        time.sleep(5)
        print("verifying:", *net.call(3, "/v1/certificates/verify", certificate))
        print("giving the set:", *net.call(3, "/v1/epochs", past))
        net.ready(3)
        assert net.certificate(0, root) == "certified"
        said = net.certificate(3, root, 13_000), verify(net, 3, certificate)
        print("gathering and verifying:", said)
        return said == ("certified", "true")


conclude(trial)
