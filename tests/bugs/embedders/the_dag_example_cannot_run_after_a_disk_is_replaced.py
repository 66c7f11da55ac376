#!/usr/bin/env python3
"""examples/dag_mempool.py runs once. One node then starts on an empty disk. Every later run waits
for a minute and fails, since that node is never ready.

Promise: the example runs by the commands in its docstring, and a node on an empty disk catches up.

Cause: `connect` waits for readiness before any slot is told. The emptied node is in slot 0, and so
behind. docs/embedding.md says to go on telling the slot during that wait.

With --control the node keeps its disk.
"""

import subprocess
import sys

from rigs import cluster


def trial(has_trigger):
    with cluster.Cluster(4, "--proposers-per-slot", "all", "--told-slots", "--slot-ms", 100) as net:
        example = [sys.executable, "examples/dag_mempool.py", net.folder, "--batch-bytes", "1000"]
        net.start_all()
        subprocess.run(example, check=True)
        net.kill(1)
        if has_trigger:
            net.wipe(1)
        net.start(1)
        return subprocess.run(example).returncode == 0


cluster.conclude(trial)
