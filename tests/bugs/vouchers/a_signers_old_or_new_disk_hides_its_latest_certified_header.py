"""Stakes are 10, 20, 20, 25 and 25. While the last two are down, the first three certify some bytes
for a second time. Then the first two (30%) are cut off, the third loses its disk, and the last two
return. All three are ready, and give the older header as the root's latest. With --backup the third
returns on an old disk instead, and all three also list the later slot as empty.

Promise: a node that comes back with an old or empty disk catches up before it answers (P8).

Cause: `Keeper::is_vouched_for` (custody/src/keeper/repairing/doubts.rs) counts an emptied node's
stake for `Proof::Latest`, and a restored node's stake for every proof.

With --control the third keeps its disk."""

import os
import shutil
import signal
import sys
import time

from questions import ask, crowd


def trial(has_trigger):
    with crowd.Network(5, "--slot-ms", 1000, stakes=[10, 20, 20, 25, 25], schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        block, backup = os.urandom(2000), f"{net.folder}/backup"
        net.publish(0, net.wait_for_slot(net.slot() + 1), block)
        time.sleep(1)
        net.kill(2, how=signal.SIGTERM)
        shutil.copytree(net.disk(2), backup)
        net.start(2)
        net.ready(net.nodes)
        net.kill(3, 4)
        slot = net.wait_for_slot(net.slot() + 1)
        root = net.publish(0, slot, block)
        crowd.split([0, 1])
        net.kill(2)
        if has_trigger:
            net.wipe(2)
            if "--backup" in sys.argv:
                os.rename(backup, net.disk(2))
        net.start(2, 3, 4)
        time.sleep(15)
        seen = {node: ask(net, node, slot, root) for node in (2, 3, 4)}
        for node, answers in seen.items():
            answers["latest"] = net.call(node, f"/v1/blocks/{root}/header")[1].get("slot")
        crowd.say(f"of the certified block of slot {slot}:", seen)
        return all(it["latest"] in (None, slot) and it["listed"] != 0 for it in seen.values())


crowd.conclude(trial)
