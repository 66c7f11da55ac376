"""One node was given another set for slots 10 to 19 than its peers, and knows that it is outvoted.
It says "ask again" to a true certificate of slot 12. Its peers are then given the set of slot 20.
It now says 422 `bad_certificate`, though it is still outvoted on the set by which it checks.

Promise (docs/proposers.md): "A node verifies only by a set that it knows to be the slot's."
Cause: `Membership::known_set` (crates/types/src/membership/trust.rs) takes any later set that peers
name for the reason why the node is outvoted, even one that has not begun.

In the control the peers are not given the next set.
"""

import time
import tomllib

from common import steps

NODE, OTHERS = 3, range(3)


def trial(has_trigger):
    with steps.Network(4, "--told-slots", "--schedule", 0) as net:
        epoch = tomllib.loads(net.roster.read_text())["epoch"][0]

        def give(nodes, first, proposer):
            terms = {"first_slot": first, "last_slot": first + 9, "schedule": [proposer]}
            assert all(net.call(node, "/v1/epochs", epoch | terms)[0] == 204 for node in nodes)

        net.start_all()
        net.reach(1)
        net.publish(0, 1, b"first")
        give(OTHERS, 10, proposer=0)
        give([NODE], 10, proposer=1)
        for slot in range(2, 13):
            net.reach(slot)
        steps.until(lambda: "differs" in str(net.call(NODE, "/readyz")), 20, "it is not outvoted")
        certificate = net.ask(0, f"/v1/blocks/{net.publish(0, 12, b'second')}/certificate")
        assert net.call(1, "/v1/certificates/verify", certificate)[0] == 200
        give(OTHERS if has_trigger else [], 20, proposer=0)
        time.sleep(4)
        status, answer = net.call(NODE, "/v1/certificates/verify", certificate)
        print("the outvoted node says", status, answer)
        return status != 422


steps.conclude(trial)
