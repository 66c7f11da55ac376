"""A disk dies three seconds into its drain. The node is started on a new one, and is ready. It is
later supplied with one small block, and drained. All peers are ready and idle, yet none takes that
block over. The control lets the disk die with no drain under way."""

import os
import time

from operators import Network, conclude


def trial(has_trigger):
    with Network(4, "--schedule", 0, "--slot-ms", 1000) as net:
        for node in net.nodes:
            net.start(node, *(["--max-up-mbps", 20] if node == 3 else []))
        net.ready(net.nodes)
        for _ in range(30):
            net.supply(3, os.urandom(500_000))
        if has_trigger:
            assert net.swell(3, "drain", "--timeout", 3)[0] == 1
        net.kill(3)
        net.wipe(3)
        net.start(3)
        assert net.swell(3, "status", "--wait-ready", 70)[0] == 0
        time.sleep(20)
        root = net.supply(3, os.urandom(5000))
        code, said = net.swell(3, "drain", "--timeout", 70)
        print(f"swell drain exits with {code}: {said.splitlines()[-1]}")
        print(
            "the others list",
            [net.custody(node, root) for node in range(3)],
            "chunks of the new block; their /readyz:",
            [net.call(node, "/readyz")[0] for node in range(3)],
        )
        return code == 0


conclude(trial)
