"""A block is certified under a retention of 1,000 while node 3 is down. All restart with 100.

In slot 200 the others give its header, list and certificate. Node 3 is ready, and calls the header
and the certificate missing, and the slot expired.

Promise: P13, P104, U12, U17, and "a block stays owed for the retention under which it was
confirmed".
Cause: a listed header is judged by the present retention (`Keeper::judge`,
custody/src/keeper/judging.rs), whatever its listers owe.

In the control the nodes restart with the same retention.
"""

from steps import certify, conclude, restart, told, walk


def trial(has_trigger):
    with told(4, 1000) as net:
        net.start_all()
        net.stop(3)
        slot, root = certify(net, range(1, 20))
        walk(net, range(20, 150))
        restart(net, range(3), 100 if has_trigger else 1000)
        net.start(3)
        walk(net, range(150, 200))
        net.ready(*net.validators)
        for node in (0, 3):
            said = [net.header(node, root), net.listed(node, slot), net.certificate(node, root)]
            print(f"header, list and certificate at node {node}:", said)
        return "missing" not in said and "expired" not in said


conclude(trial)
