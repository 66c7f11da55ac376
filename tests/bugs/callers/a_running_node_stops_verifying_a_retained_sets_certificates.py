"""A node that has run from slot 0 verifies a certificate, and later refuses it for good.

The chain is faster than its slot duration, so its blocks are retained for ten minutes. Node 3 is
cut off while 160 slots pass, and is then told the current one. The node has every set, is
ready, and still gives the block. But verifying its certificate now gets 409 `no_validator_set`,
which no client repeats, while the other nodes verify it. The changelog allows 409 only for a set
that had expired before the node started, and the earlier release verified it.

`Membership::set_standing` forgets the sets that peers have named once the last named slot is over
100 old. In the control the node is not cut off.
"""

import contextlib
import time

from callers import Cluster, certify, conclude, cut_off, give_set, wait


def trial(has_trigger):
    with Cluster(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        give_set(net, net.nodes, 5, net.nodes, schedule=[0])
        roots = [certify(net, slot, is_named=False) for slot in range(1, 8)]
        certificate = net.client(0).certificate(roots[1])

        def verify(node):
            return net.call(node, "/v1/certificates/verify?format=binary", certificate)

        assert verify(3)[0] == 200
        with cut_off(3) if has_trigger else contextlib.nullcontext():
            for slot in range(8, 168):
                certify(net, slot, range(3 if has_trigger else 4), is_named=False, pause=0.05)
        for slot in range(168, 175):
            certify(net, slot, is_named=False)
        net.ready(3)
        time.sleep(1)
        assert net.client(3).get(roots[1]) and verify(0)[0] == 200
        is_kept = wait(lambda: verify(3)[0] == 200, 10)
        print(verify(3))
        return is_kept


conclude(trial)
