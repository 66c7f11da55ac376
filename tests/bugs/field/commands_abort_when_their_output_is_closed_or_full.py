"""`swell publish --certificate` runs with its standard error in a log on a full disk. Other
commands write to a pipe whose reader has gone. Each may fail with a status, as `swell status` and
`swell get` do for their standard output. None may abort.

Control: the output can be written."""

import os
import re
import resource
import signal
import subprocess

from field import SWELL, Network, conclude


def trial(has_trigger):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with Network(3, "--slot-ms", 500, "--schedule", "0") as net:
        net.start_all()
        open(f"{net.folder}/block", "wb").write(os.urandom(1000))
        full = open("/dev/full" if has_trigger else os.devnull, "w")
        reader, closed = os.pipe()
        if has_trigger:
            os.close(reader)
        proof = f"{net.folder}/proof"
        runs = {
            "publish, with a full standard error": net.cli(
                0, "publish", f"{net.folder}/block", "--certificate", proof, stderr=full
            ),
            "get of a missing block, likewise": net.cli(
                0, "get", "00" * 32, "--timeout-ms", 100, stderr=full
            ),
            "doctor, into a closed pipe": net.cli(0, "doctor", stdout=closed),
            "roster change, likewise": subprocess.run(
                [SWELL, "roster", "change", net.roster, "--in", "1h"],
                stdout=closed,
                stderr=subprocess.PIPE,
            ),
        }
        for name, run in runs.items():
            print(f"{name}: {run.returncode}")
        published = re.search(
            rb'blocks_total{event="published"} (\d+)', net.call(0, "/metrics")[1]
        )[1].decode()
        print(
            f"blocks published: {published}; the certificate was written: {os.path.exists(proof)};"
            " epochs in the roster:",
            open(net.roster).read().count("[[epoch]]"),
        )
        return all(run.returncode != -signal.SIGABRT for run in runs.values())


conclude(trial)
