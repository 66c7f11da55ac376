"""Five of ten equal validators are behind NAT, and three of the others are offline. The seven that
are up have 70% of the stake, and certify and deliver every block. But those behind NAT take
themselves for partitioned. They give 503 for the header and the certificate of a block that they
hold, even of their own, for as long as the three are away.

In the control, one of the three that are offline is behind NAT."""

import time

from asking import certify, crowd


def trial(has_trigger):
    with crowd.Network(10, "--slot-ms", 1000, hidden=range(5, 10), schedule=[5]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        net.kill(0, 1, 2 if has_trigger else 9)
        for _ in range(3):
            time.sleep(8)
            slot, root = certify(net, 5)
            seen = {}
            for node in (4, 5, 6):
                assert isinstance(net.get(node, root), bytes)
                paths = (f"/v1/blocks/{root}/{it}" for it in ("header", "certificate"))
                seen[node] = [net.call(node, path)[0] for path in ("/readyz", *paths)]
            crowd.say(f"slot {slot}: readiness, header and certificate are", seen)
        return all(it == [200] * 3 for it in seen.values())


crowd.conclude(trial)
