"""Of 200 equal validators, 45% are behind NAT and 30% are offline. Those that are up and have an
address hold 38% of the stake, which is enough to confirm a drain. But the drain of a validator with
an address never ends.

The control has 128 validators, in the same shares."""

import os
import time

from crowd import Network, conclude, each, say


def trial(is_large):
    count = 200 if is_large else 128
    hidden = [i for i in range(count) if i % 20 >= 11]
    with Network(count, "--slot-ms", 3000, hidden=hidden, schedule=[1]) as net:
        up = net.nodes[: count * 7 // 10]
        net.start(*up)
        net.ready(up)
        say("up, with an address:", len(set(up) - set(hidden) - {0}), "of", count)
        time.sleep(15)
        block = os.urandom(20_000)
        root = net.publish(1, net.wait_for_slot(net.slot() + 1), block)
        assert all(
            it == block for it in each(lambda node: net.get(node, root, 12_000), up).values()
        )
        say("every live validator has the block")
        assert net.call(0, "/v1/drain", b"")[0] == 200
        end = time.monotonic() + int(os.environ.get("DRAIN_SECONDS", 120))
        while time.monotonic() < end:
            if net.call(0, "/v1/drain")[1]["safe_to_wipe"]:
                say("safe to wipe")
                return True
            time.sleep(0.5)
        say("still", net.call(0, "/v1/drain")[1])
        return False


conclude(trial)
