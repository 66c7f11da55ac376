#!/usr/bin/env python3
"""examples/dag_mempool.py runs to its end. All four nodes are stopped cleanly and started again,
and the example must run again. The control has no restart."""

import signal
import subprocess
import sys

from nodes import Network, conclude


def trial(has_trigger):
    with Network(4, "--proposers-per-slot", "all", "--told-slots", "--slot-ms", 100) as net:
        words = [
            sys.executable,
            "examples/dag_mempool.py",
            net.folder,
            "--rounds",
            "20",
            "--batch-bytes",
            "20000",
        ]

        def example():
            return subprocess.run(words, capture_output=True, text=True, timeout=80)

        net.start_all()
        assert example().returncode == 0
        if has_trigger:
            net.each(lambda node: net.kill(node, signal.SIGTERM))
            net.start_all()
        slots, again = [net.call(node, "/v1/status")[1]["slot"] for node in net.nodes], example()
        print(
            "the nodes are ready at slots",
            slots,
            "and the example says:",
            (again.stderr or again.stdout).splitlines()[-1][:90],
        )
        return again.returncode == 0


conclude(trial)
