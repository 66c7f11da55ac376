"""A validator's chain stalls in slot 18, before it learns that the set of slot 20 leaves it out.

In slot 99 all its peers name that set, and it confirms a supply. Its chain then catches up.
In slot 145 the validators call the block missing, with over half of its term left.

Promise: P10, P89, U45.
Cause: `may_have_left` (custody/src/keeper/supplies.rs) goes by the node's own slot, but the pin
counts from its peers'.

In the control the new set keeps the validator.
"""

import os
import signal

from steps import conclude, gives, run, told, walk


def trial(has_trigger):
    with told(5, 100) as net:
        net.start_all()
        walk(net, range(1, 5))
        change = ["--remove", net.keys[4]] if has_trigger else []
        run("roster", "change", net.roster, *change, "--at-slot", 20)
        for node in range(4):
            net.process[node].send_signal(signal.SIGHUP)
        walk(net, range(5, 19))
        walk(net, range(19, 100), range(4))
        status, answer = net.call(4, "/v1/blocks", os.urandom(50_000))
        print("the supply gives", status, answer)
        if status != 200:
            return status == 503
        net.process[4].send_signal(signal.SIGHUP)
        walk(net, range(100, 145))
        assert net.custody(4, answer["root"]) > 0
        return gives(net, 0, answer["root"])


conclude(trial)
