"""A chain names its proposers. Three of seven validators are down while the other four certify a
block. One signer then returns on a backup, and one on a new disk, as the three start. All seven are
up, and the proposer and the last signer list the block. Yet the others say 404 of its header.

Promise: a node that comes back with an old or empty disk catches up before it answers (B13, P8).

Cause: `Keeper::is_ruled_out` (custody/src/keeper/repairing/doubts.rs) counts a restored validator
among those that cannot have signed a receipt.

With --control both signers keep their disks."""

import os
import shutil
import signal
import time

from shared import ask, asking, crowd


def trial(has_trigger):
    with crowd.Network(7, "--slot-ms", 1000, "--told-slots", "--told-proposers") as net:
        net.start(*net.nodes)
        net.advance(1, net.nodes, 0)
        net.ready(net.nodes)
        net.publish(0, 1, os.urandom(2000))
        time.sleep(3)
        net.kill(2, how=signal.SIGTERM)
        backup = shutil.copytree(net.disk(2), f"{net.folder}/backup")
        net.start(2)
        net.advance(2, net.nodes, 0)
        net.ready(net.nodes)
        net.kill(4, 5, 6)
        net.advance(3, range(4), 0)
        root = net.publish(0, 3, os.urandom(2000))
        net.kill(2, 3)
        if has_trigger:
            net.wipe(2)
            net.wipe(3)
            shutil.copytree(backup, net.disk(2))
        net.start(2, 3, 4, 5, 6)
        for slot in range(4, 14):
            net.advance(slot, net.nodes, 0)
            time.sleep(1)
        net.ready(net.nodes)
        seen = crowd.each(lambda node: ask(net, node, 3, root), net.nodes)
        crowd.say("of the certified block:", seen)
        return not any(map(asking.is_denial, seen.values()))


crowd.conclude(trial)
