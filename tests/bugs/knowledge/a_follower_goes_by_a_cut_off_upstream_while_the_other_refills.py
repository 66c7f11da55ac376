"""A follower has two upstreams among seven validators. One is cut off with a neighbour, and misses
some blocks. The other is refilling an empty disk, and says that its list is incomplete. After 5 s
the follower goes by the list of the one that is cut off, and by the other's word that it is in
touch. It is ready, and says that certified slots had no block.

In the control no upstream is cut off."""

import collections
import subprocess
import time

from asking import ask, certify, crowd, is_denial, stream_end


def trial(has_trigger):
    with crowd.Network(7, "--slot-ms", 1000, schedule=[0]) as net:
        net.flags = {node: ["--other-followers", 4] for node in (1, 6)}
        follower = net.add_follower(1, 6)
        net.start(*net.nodes)
        net.ready(net.nodes)
        if has_trigger:
            side, rest = (", ".join(str(crowd.PORT + i) for i in it) for it in ((5, 6), range(5)))
            rules = "".join(
                f"udp sport {{ {one} }} udp dport {{ {other} }} drop; "
                for one, other in ((side, rest), (rest, side))
            )
            table = (
                f"table inet cut {{ chain in {{ type filter hook input priority 0; {rules}}}; }}"
            )
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
            time.sleep(4)
        blocks = [certify(net, 0, 250_000) for _ in range(20)]
        net.kill(1)
        net.wipe(1)
        crowd.FLAGS[crowd.FLAGS.index("--max-down-mbps") + 1] = 1
        net.start(1)
        crowd.FLAGS[crowd.FLAGS.index("--max-down-mbps") + 1] = 10
        net.start(follower)
        for _ in range(10):
            time.sleep(3)
            denied = [slot for slot, root in blocks if is_denial(ask(net, follower, slot, root))]
            ends = collections.Counter(stream_end(net, follower, it) for it in denied)
            crowd.say(f"ready: {net.is_ready(follower)}, {len(denied)} of 20 denied", dict(ends))
            if denied:
                return False
        return True


crowd.conclude(trial)
