"""A block is certified under a retention of 1,000, and in slot 130 all nodes restart with 100.

Their disks then fail one by one, each only after the last new one is ready.
No new disk fetches the block that its peers still owe, so it is lost.

Promise: P103, U98, and "a block stays owed for the retention under which it was confirmed".
Cause: a listed header is judged by the present retention (`Keeper::judge`,
custody/src/keeper/judging.rs), whatever its listers owe.

In the control the nodes restart with the same retention.
"""

from steps import certify, conclude, gives, restart, told, walk


def trial(has_trigger):
    with told(4, 1000) as net:
        net.start_all()
        _, root = certify(net, range(1, 10))
        walk(net, range(10, 130))
        restart(net, net.validators, 100 if has_trigger else 1000)
        walk(net, range(130, 150))
        net.ready(*net.validators)
        for node in net.validators:
            restart(net, [node], wiped=[node])
            walk(net, range(150 + 30 * node, 180 + 30 * node))
            net.ready(node)
            print("chunks at each node:", [net.custody(it, root) for it in net.validators])
        return gives(net, 0, root)


conclude(trial)
