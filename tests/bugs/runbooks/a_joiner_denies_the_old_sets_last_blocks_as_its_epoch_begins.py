"""A joiner is started well before its epoch, and is ready. Nothing fails.

In its epoch's first slot it says that the last few certified blocks have no header, and lists their
slots as empty. That lasts until its next routine comparison of lists, so for up to 1.5 s. A new
validator asks for just these blocks, since they are the parents of its first.

Promise: a slot's list gives 503 while the node may have missed a header, and "joiners and leavers
ask their peers before they deny a block" (CHANGELOG.md).
Cause: outside the set a node hears of blocks only from lists, so `Keeper::needs_check`
(custody/src/keeper/repairing/knowledge.rs) has it read them before each answer. That ends as the
epoch begins, which counts as no gap.

In the control the joiner is asked one slot before its epoch. With --clock the slots follow the
clock.
"""

import os
import sys

from runbook import Network, conclude, walk

SLOTS = [] if "--clock" in sys.argv else ["--told-slots"]


def join_and_ask(net, first_slot, asked_in):
    joiner = net.join()
    net.change_roster("--add", net.entry(joiner), "--at-slot", first_slot)
    net.start(joiner)
    walk(net, range(first_slot - 23, asked_in - 4))
    net.ready(joiner)
    roots = {}
    for slot in range(asked_in - 4, asked_in):
        net.reach(slot)
        roots[slot] = net.publish(0, slot, os.urandom(200_000))
    net.reach(asked_in)
    is_right = True
    for slot, root in roots.items():
        header, listed = net.header(joiner, root), net.listed(joiner, slot)
        print(f"slot {slot}: the header is {header}, and the list {listed}")
        is_right &= header != "missing" and listed != []
    return is_right


def trial(has_trigger):
    with Network(4, *SLOTS, "--slot-ms", 400, "--schedule", 0) as net:
        net.start_all()
        epochs = range(30, 130, 25)
        return all(join_and_ask(net, it, it if has_trigger else it - 1) for it in epochs)


conclude(trial)
