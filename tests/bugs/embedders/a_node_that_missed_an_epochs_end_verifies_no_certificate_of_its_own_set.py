#!/usr/bin/env python3
"""Every set names its last slot. A node is down from slot 18, while the next set begins in slot 20.
Its chain returns, and would go on as a DAG does: verify a slot's certificate, then begin the next
slot. The node has both sets, and says 503 `catching_up` to the certificate of slot 17 for as long
as it is behind. So that chain never catches up.

Promise (docs/proposers.md, CHANGELOG.md): a node must have caught up to verify, "unless the set
names its last slot". docs/embedding.md says to advance slots only on certificates.

Cause: `Membership::known_set` in crates/types/src/membership/trust.rs, and `epoch_of` in
crates/node/src/handle/certificates.rs, need `may_certify`. At a node that is behind, that holds
only for the set which its peers use now.

With --control the sets last 15 slots, so none ends while the node is down.
"""

import os
import time

from rigs import begin, cluster

NODE, OTHERS = 3, range(3)


def trial(has_trigger):
    epoch_slots, certificates = 10 if has_trigger else 15, {}
    with cluster.Cluster(4, "--told-slots", "--schedule", "0") as net:
        net.start_all()
        for slot in range(1, 26):
            if slot == 18:
                net.kill(NODE)
            begin(net, slot, net.nodes if slot < 18 else OTHERS, epoch_slots)
            certificates[slot] = net.client(0).certificate(net.publish(0, slot, os.urandom(9999)))
        net.start(NODE)
        net.advance(17, [NODE])
        cluster.until(lambda: "far behind" in str(net.call(NODE, "/readyz")), 20, "it is in step")
        time.sleep(3)
        for slot in range(17, 25):
            try:
                net.client(NODE, patience_s=30).verify_certificate(certificates[slot])
            except cluster.Refused as refusal:
                print(f"after 30 s, the certificate of slot {slot} still gets {refusal.error}")
                return False
            begin(net, slot + 1, [NODE], epoch_slots)
        net.ready(NODE)
        return True


cluster.conclude(trial)
