"""A new set that has yet to hear the old one is ready, and denies the old one's certified blocks.

Three validators certify a block, and are replaced by three others. The leavers are paused while
the joiners start. Each joiner becomes ready, lists no block for that retained slot, calls the
header missing, and tells a reader that the block was abandoned. Once the leavers run again, it
lists the block.

Promise: U12 and U16, 503 while a header may have been missed; P21; B12, pausing a node "may cost
time, but never a right answer".
Cause: `Tally::is_partitioned` and `Keeper::knows_headers` (custody/src) weigh only the current
set, whatever slot is asked about. Only "expired" needs denials from each set that may owe a block.

In the control the leavers are not paused.
"""

import os
import signal
import time

from network import Network, conclude, until


def trial(has_trigger):
    with Network(3, "--schedule", 0, "--told-slots") as net:
        net.start_all()
        net.reach(1)
        root = net.publish(0, 1, os.urandom(100_000))
        joiners, flags = [net.join() for _ in net.validators], []
        for joiner, leaver in zip(joiners, net.validators, strict=True):
            flags += ["--add", net.entry(joiner), "--remove", net.keys[leaver]]
        net.change_roster(*flags, "--schedule", 0, "--at-slot", 10)
        net.reach(10)
        for leaver in net.validators if has_trigger else ():
            net.process[leaver].send_signal(signal.SIGSTOP)
        for joiner in joiners:
            net.start(joiner)
        net.reach(10, joiners)
        node = joiners[0]
        ready = until(lambda: net.is_ready(node), 30)
        time.sleep(3)
        listed, header, read = net.listed(node, 1), net.header(node, root), net.read(node, 1)
        print(f"at a joiner: {ready=} {listed=} {header=} {read=}")
        return listed != [] and header != "missing" and read != "abandoned"


conclude(trial)
