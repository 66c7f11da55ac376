"""Four new validators take over from four old ones, which have no block and are switched off. Later
the new ones restart together, and so doubt the old set's slots. They answer for their own set's.
But their follower gives 503 for every header and certificate, even of a new block that it holds,
and never ends the stream of an empty slot, until the old set has expired.

In the control the old validators keep running."""

import signal
import time

from asking import ask, certify, crowd, stream_end

OLD, NEW = [0, 1, 2, 3], [4, 5, 6, 7]


def trial(has_trigger):
    with crowd.Network(8, "--slot-ms", 1000, epochs=[(0, OLD, [0]), (12, NEW, [4])]) as net:
        net.flags = {node: ["--other-followers", 4] for node in NEW}
        follower = net.add_follower(*NEW)
        net.start(*net.nodes, follower)
        net.wait_for_slot(16)
        net.ready([*NEW, follower])
        if has_trigger:
            net.kill(*OLD, how=signal.SIGTERM)
        net.kill(*NEW, how=signal.SIGTERM)
        net.start(*NEW)
        net.ready([*NEW, follower])
        for _ in range(3):
            slot, root = certify(net, 4)
            time.sleep(8)
            for node in (5, follower):
                assert isinstance(net.get(node, root), bytes)
                seen = ask(net, node, slot, root)
                seen["certificate"] = net.call(node, f"/v1/blocks/{root}/certificate")[0]
                seen["empty slot"] = stream_end(net, node, slot - 1)
                crowd.say(f"slot {slot}, node {node}, ready {net.is_ready(node)}:", seen)
        return list(seen.values()) == [200, 1, 200, "abandoned"]


crowd.conclude(trial)
