"""Two nodes are given the right set for slot 10, and two a wrong one. The operator stops all four,
and withdraws the wrong set at the two that took it, as the manual says. After the start those two
are given the right one. The other two have meanwhile deleted the right set, which they had
confirmed. After their next restart they lack it, and its proposer loses its turns.

Promise: B14, and that a node keeps each set that it has taken (docs/operating.md).
Cause: a withdrawal names only a first slot, and no fingerprint (`SetNotes::withdrawn`), so
`Driver::withdrawn_set` (node/src/driver/sets/calls.rs) drops any set that begins there.

In the control the two nodes are given no wrong set.
"""

import time
import tomllib

from common import steps

RIGHT, WRONG = (0, 1), (2, 3)


def trial(has_trigger):
    with steps.Network(4, "--told-slots", "--schedule", 0) as net:
        epoch = tomllib.loads(net.roster.read_text())["epoch"][0]

        def give(nodes, proposer):
            terms = {"first_slot": 10, "schedule": [proposer]}
            assert all(net.call(node, "/v1/epochs", epoch | terms)[0] == 204 for node in nodes)

        net.start_all()
        net.reach(1)
        net.publish(0, 1, b"first")
        give(RIGHT, proposer=1)
        give(WRONG if has_trigger else [], proposer=2)
        for node in net.validators:
            net.stop(node)
        for node in WRONG:
            for name in ("10.epoch", "10.spare.epoch", "10.given"):
                (net.disk(node) / name).unlink(missing_ok=True)
        for node in net.validators:
            net.start(node)
        net.reach(2)
        time.sleep(4)
        give(WRONG, proposer=1)
        steps.restart(net, RIGHT)
        net.reach(9)
        time.sleep(4)
        net.reach(10)
        kept = [(net.disk(node) / "10.epoch").exists() for node in net.validators]
        signed = [net.call(node, "/v1/slots/10/block", b"tenth")[0] for node in RIGHT]
        print(f"the set is on the disks: {kept}; its old and its new proposer get {signed}")
        return all(kept) and signed[0] != 200


steps.conclude(trial)
