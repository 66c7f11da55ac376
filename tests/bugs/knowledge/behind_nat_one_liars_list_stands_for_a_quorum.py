"""Of seven equal validators, two have an address, and one of those lies: its list is empty. One
behind NAT misses a certified block, and restarts while the honest one with an address is down. It
hears only the liar, who has a seventh of the stake, and takes that list for a quorum's. It says
that the root has no header, and that the slot had no block.

In the control the honest one stays up."""

import os
import subprocess
import time

from asking import ask, certify, crowd, is_denial, stream_end

LIAR = os.environ.get("LIAR", "target/debug/examples/liar")


def trial(has_trigger):
    with crowd.Network(7, "--slot-ms", 1000, hidden=range(2, 7), schedule=[0]) as net:
        honest = [0, *range(2, 7)]
        net.start(*honest)
        net.process[1] = subprocess.Popen(
            [LIAR, net.roster, f"{net.homes[1]}/key", "100", "obey"],
            stdin=subprocess.PIPE,
            env=os.environ | {"VICTIMS": "0"},
        )
        net.ready(honest)
        net.kill(6)
        slot, root = certify(net, 0)
        if has_trigger:
            net.kill(0)
        net.start(6)
        time.sleep(15)
        seen = ask(net, 6, slot, root) | {"stream": stream_end(net, 6, slot)}
        crowd.say(f"of the certified block of slot {slot}:", seen)
        return not is_denial(seen)


crowd.conclude(trial)
