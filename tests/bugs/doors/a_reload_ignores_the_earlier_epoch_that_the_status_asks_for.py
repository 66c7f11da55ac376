"""A validator starts on a new disk, with a roster that has only the epoch in force. Its status says
"give it the sets of all retained slots". The operator puts the whole roster in place, and reloads.
The node logs "reloaded the roster" and no warning, but has not taken the epoch. It goes on saying
503 to every get of an unknown root, and for the earlier set's lists and certificates.

Promise: a reload takes new epochs or refuses the file (docs/operating.md), and a fault says
what mends it. Only a restart does here.

Cause: `Sets::check_order` (node/src/driver/sets.rs) takes no set from before the node's first, and
a reload passes over such an epoch in silence.

With --control the operator restarts the node.
"""

import signal

from steps import Network, certify, conclude, until, verify, walk

EPOCH = "\n[[epoch]]\n"


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        walk(net, range(1, 11))
        _, certificate = certify(net, 0, 10)
        net.change_roster("--schedule", 1, "--at-slot", 30)
        walk(net, range(11, 61))
        whole = net.roster.read_text()
        settings, _, current = whole.split(EPOCH)
        net.roster.write_text(settings + EPOCH + current)
        net.stop(3)
        net.wipe(3)
        net.start(3)
        net.reach(60)
        until(lambda: net.status(3)["store"]["fault"], 20, "the node misses no set")
        net.roster.write_text(whole)
        before = len(net.log(3))
        if has_trigger:
            net.process[3].send_signal(signal.SIGHUP)
        else:
            net.stop(3)
            net.start(3)
            net.reach(60)
        if until(lambda: verify(net, 3, certificate) == "true", 20):
            return True
        said = net.log(3)[before:] + net.status(3)["store"]["fault"]
        print(said, "\nan unknown root:", net.get(3, "11" * 32))
        return "restart" in said


conclude(trial)
