"""Two joiners confirm each other, and deny the chain's blocks without having heard a validator.

An epoch that begins in a day adds two validators. Both start before the present validators have
reloaded the roster, so those refuse them, and they link only to each other. Each then calls a
certified block and its header missing, lists no block for its slot, and tells a reader that it
was abandoned. That lasts until a validator reloads.

Promise: B13, a node with an empty disk "catches up before it votes or answers"; P8, P17 and P18;
U12 and U16; P21.
Cause: in custody/src/view/tally.rs, `is_supported` takes an answer from any admitted key, even one
with no place in the current set. `is_partitioned` is false at a node outside that set as soon as
it has any link. `Keeper::knows_headers` is content with the other joiner's empty list.

The control starts only one joiner, which says "ask again".
"""

import os
import time

from network import Network, conclude, run


def trial(has_trigger):
    with Network(4, "--schedule", 0, "--slot-ms", 500) as net:
        net.start_all()
        slot = net.slot() + 1
        net.reach(slot)
        root = net.publish(0, slot, os.urandom(100_000))
        one, other = net.join(), net.join()
        entries = ["--add", net.entry(one), "--add", net.entry(other)]
        run("roster", "change", net.roster, *entries, "--in", "24h")
        net.start(one)
        if has_trigger:
            net.start(other)
        time.sleep(10)
        answers = {
            "list": net.listed(one, slot),
            "header": net.header(one, root),
            "reader": net.read(one, slot),
            "get": net.get(one, root),
        }
        print("of a certified block, the joiner says", answers)
        return not any(answer in ([], "abandoned", "missing") for answer in answers.values())


conclude(trial)
