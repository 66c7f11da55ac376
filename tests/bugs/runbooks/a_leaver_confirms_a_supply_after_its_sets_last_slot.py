"""A set ends with its `last_slot`, and the next one is installed late. It leaves one validator out.

Meanwhile that validator knows that its set has ended, and still confirms a supply. Once the next
set is installed no validator admits it. Forty slots into a term of 100, a get calls the block
missing, and `swell drain` cannot hand it over.

Promise: a supply is fetched by root by other nodes for the retention. A validator refuses it if
"validators could not fetch it there for the whole retention" (docs/guarantees.md, promise 5).
Cause: `is_admitted_for` (custody/src/keeper/supplies.rs) takes the newest set for one that lasts,
even after its last slot.

In the control the next set keeps that validator.
"""

import os

from runbook import Network, conclude, drains, gives, run, walk

LEAVER = 3


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 100, "--retained-slots", 100) as net:
        run("roster", "change", net.roster, "--at-slot", 5, "--last-slot", 20)
        net.start_all()
        walk(net, range(1, 100))
        block = os.urandom(50_000)
        status, answer = net.call(LEAVER, "/v1/blocks", block)
        print("a supply in slot 99 gives", status, answer)
        if status != 200:
            return True
        net.change_roster(*(["--remove", net.keys[LEAVER]] if has_trigger else []))
        walk(net, range(100, 140))
        net.ready(0)
        is_given = gives(net, 0, answer["root"], block)
        return drains(net, LEAVER, 10) and is_given


conclude(trial)
