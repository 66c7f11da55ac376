"""On a chain with rounds, one follower follows three validators, and a second follows the first.

Both restart while one of those validators is down. The first answers 503 for the slots that it
missed, as the known issues say. The second is ready, and holds those certified blocks. But it says
that they have no header, that their slots are empty, and that their streams were abandoned. A
follower must give no wrong verdict, and only a broken stream may be called abandoned.

The first lists the headers as unvouched, and `Keeper::doubts` takes a closed slot's header with no
voucher as ruled out. In the control no validator is down.
"""

import time

from callers import Cluster, ask, certify, conclude, is_denial


def trial(has_trigger):
    with Cluster(4, "--rounds-per-height", 10) as net:
        first = net.add_follower(0, 1, 3)
        second = net.add_follower(first)
        net.start_all()
        roots = {}
        for slot in range(10, 200, 10):
            if slot == 30:
                for node in [first, second] + [3] * has_trigger:
                    net.kill(node)
            if slot == 80:
                net.start(first)
                net.start(second)
            roots[slot] = certify(net, slot)
        net.ready(first, second)
        time.sleep(13)
        return not any([is_denial(ask(net, it, 50, roots[50])) for it in (first, second)])


conclude(trial)
