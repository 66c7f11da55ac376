"""A follower that knows it has not caught up goes on calling a true certificate forged.

Promise: a node "catches up before it votes or answers" (the brief). 422 `bad_certificate` means
that the certificate "is forged, or has too little stake" (/openapi.json).

The chains of a follower and of one of its two upstreams are late with a set. Seconds after it has
heard both, the follower is not ready, and still says 422. The late validator says 503, and so does
the follower in the control, where both its upstreams have the set.

Cause: `Upstreams::review` in crates/custody/src/view/upstreams.rs calls a follower outvoted only if
all upstreams differ from it, and counts one that has not caught up itself. `epoch_of` in
crates/node/src/handle/certificates.rs asks `may_certify`, and not whether the node has caught up.
"""

import time
import tomllib

from cluster import Cluster, conclude


def trial(has_trigger):
    with Cluster(4, "--told-slots", "--slot-ms", 1000, "--schedule", 0) as net:
        follower = net.add_follower(1, 3 if has_trigger else 2)
        net.start_all()
        entries = tomllib.loads(net.roster.read_text())["epoch"][0]["validators"]
        later = {"first_slot": 3, "seed": "11" * 32, "schedule": [1], "validators": entries}
        for node in 0, 1, 2:
            net.client(node).set_validators(later)
        for slot in 1, 2, 3:
            net.advance(slot)
            time.sleep(1)
        certificate = net.client(1).certificate(net.publish(1, 3, b"the block"))
        time.sleep(10)
        assert not net.is_ready(follower), "the follower is ready"
        path = "/v1/certificates/verify?format=binary"
        answers = {node: net.call(node, path, certificate) for node in (0, 3, follower)}
        assert answers[0][0] == 200, answers[0]
        print("the late validator:", answers[3])
        print("the follower:", answers[follower])
        return answers[follower][0] != 422


conclude(trial)
