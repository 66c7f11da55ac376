"""With no fault, a ready leaver that is asked for a new block's certificate says 404 `missing`.

Outside the set a node hears of blocks only from lists, every 1.5 s. `/header` reads those first,
and gives the header. `Node::certificate` does not, so with a shorter timeout it says that nobody
has announced a block that is certified. A node that may have missed a header must say 503.

In the control validator 4 stays in the set.
"""

from callers import Cluster, certify, conclude, give_set


def trial(has_trigger):
    with Cluster(5, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        give_set(net, net.nodes, 3, range(4 if has_trigger else 5), schedule=[0])
        denials = 0
        for slot in range(1, 16):
            root = certify(net, slot, is_named=False)
            status, answer = net.call(4, f"/v1/blocks/{root}/certificate?timeout_ms=500")
            if status == 404:
                header = net.call(4, f"/v1/blocks/{root}/header")[0]
                print(f"slot {slot}: {answer}; ready {net.is_ready(4)}, /header {header}")
                denials += 1
        return denials == 0


conclude(trial)
