"""A validator is removed, and its operator reloads it 80 slots after the others.

Meanwhile it knows that it is outvoted, and still confirms a supply. Forty slots into a term of 100
no validator admits it. A get calls the block missing, and `swell drain` cannot hand it over.

Promise: "from the fifth height after it has left, a validator refuses it with 503 `left_set`"
(docs/guarantees.md, promise 5).
Cause: `Keeper::supply` (custody/src/keeper/supplies.rs) goes by the node's own sets. Unlike
`may_take_over`, it does not ask `may_lack_set`.

In the control the leaver is reloaded in time, and refuses the supply.
"""

import os
import signal

from runbook import Network, conclude, drains, gives, run, walk

CHAIN = ("--told-slots", "--slot-ms", 100, "--retained-slots", 100)
LEAVER = 4


def trial(has_trigger):
    with Network(5, *CHAIN, "--schedule", LEAVER) as net:
        net.start_all()
        walk(net, range(1, 11))
        net.publish(LEAVER, 10, os.urandom(1000))
        change = ("--remove", net.keys[LEAVER], "--schedule", 0, "--at-slot", 30)
        run("roster", "change", net.roster, *change)
        for node in range(LEAVER) if has_trigger else net.validators:
            net.process[node].send_signal(signal.SIGHUP)
        walk(net, range(11, 111))
        block = os.urandom(50_000)
        status, answer = net.call(LEAVER, "/v1/blocks", block)
        print("a supply in slot 110 gives", status, answer)
        if status != 200:
            return True
        net.process[LEAVER].send_signal(signal.SIGHUP)
        walk(net, range(111, 151))
        is_given = gives(net, 0, answer["root"], block)
        return drains(net, LEAVER, 10) and is_given


conclude(trial)
