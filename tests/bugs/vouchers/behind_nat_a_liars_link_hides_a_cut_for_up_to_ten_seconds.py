"""Of seven equal validators, three have an address, and one of those lies: its list is empty. One
behind NAT loses its links to the two honest ones. Three seconds later, when it knows that they are
down, a block is certified. The node is ready, and for several seconds more says that the root has
no header and that the slot has no block.

Promise: a node that may have missed a header says "ask again" (P8).

Cause: `Keeper::tick_doubts` (custody/src/keeper/repairing/doubts.rs) raises a doubt only when two
marks in a row, five seconds apart, have found too few links. `knows_headers` never asks
`has_few_links`.

With --control no link is lost."""

import os
import subprocess
import time

from questions import ask, certify, crowd, is_denial

LIAR = os.environ.get("LIAR", "target/debug/examples/liar")


def trial(has_trigger):
    with crowd.Network(7, "--slot-ms", 200, hidden=range(3, 7), schedule=[0]) as net:
        honest = [0, *range(2, 7)]
        net.start(*honest)
        net.process[1] = subprocess.Popen(
            [LIAR, net.roster, f"{net.homes[1]}/key", "100", "obey"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            env=os.environ | {"VICTIMS": "0,2"},
        )
        net.ready(honest)
        time.sleep(12)
        if has_trigger:
            own, liar = crowd.PORT + 6, crowd.PORT + 1
            rules = f"udp dport {own} udp sport != {liar} drop;"
            rules += f"udp sport {own} udp dport != {liar} drop;"
            table = f"table inet t {{ chain c {{ type filter hook input priority 0; {rules} }}; }}"
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        cut_at, denied = time.monotonic(), []
        time.sleep(3)
        slot, root = certify(net, 0)
        while (elapsed := time.monotonic() - cut_at) < 14:
            if is_denial(ask(net, 6, slot, root)):
                denied.append(round(elapsed, 1))
            time.sleep(0.5)
        crowd.say("seconds after the cut at which the certified block was denied:", denied)
        return not denied


crowd.conclude(trial)
