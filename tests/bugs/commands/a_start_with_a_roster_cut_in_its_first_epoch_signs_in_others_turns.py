"""A node restarts with a roster that is cut short in its first epoch, and is then a set of one.

Promises: a node signs only in its turn, and one that is outvoted is not ready and calls nothing
missing (docs/guarantees.md).

Only later epochs have end marks, and at a start the file's set of slot 0 replaces the disk's. In
the control the copy is whole.
"""

import os
import signal
import time

from tools import Cluster, conclude


def trial(has_trigger):
    with Cluster(4, "--told-slots") as net:
        net.start_all()
        net.advance(1)
        net.kill(0, signal.SIGTERM)
        table, copy = "[[epoch.validators]]", net.folder / "copy.toml"
        parts = net.roster.read_text().split(table)
        copy.write_text(table.join(parts[:2] if has_trigger else parts))
        slot = net.status(1)["next_turn"]
        net.advance(slot)
        root = net.publish(1, slot, os.urandom(2000))
        try:
            net.start(0, "--roster", copy)
        except AssertionError:
            assert has_trigger and net.process[0].poll() == 1
            return True
        time.sleep(8)
        print("/readyz:", *net.call(0, "/readyz"))
        status, answer = net.call(0, f"/v1/blocks/{root}")
        print("a get of a certified block:", status, answer if status != 200 else "")
        shared = []
        for later in range(slot + 1, slot + 9):
            net.advance(later)
            path = f"/v1/slots/{later}/block"
            signers = [it for it in net.nodes if net.call(it, path, os.urandom(2000))[0] == 200]
            shared += [(later, signers)] if len(signers) > 1 else []
        print("slots that two nodes have signed:", shared)
        return status != 404 and not shared


conclude(trial)
