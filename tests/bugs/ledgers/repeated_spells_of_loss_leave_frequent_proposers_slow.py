"""Five validators have three proposers in each slot of 300 ms. For two minutes their links have
spells of heavy loss, or drop long packets. Long after the last spell some still take their links
for a few Mbps or less. Supplies are then missing, a node stays unready, and a drain does not end.

Promises: P10, P30 and P101. This runs the mode `loss` of the record. Its faults are seeded, but
its timing is not. With --control the faults are kills."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

CHECKS = ("a_client_that_insists_gets_the_block", "dispersal_returns", "all_recover")

with tempfile.TemporaryDirectory() as out:
    faults = ["--set", "faults=kill"] if "--control" in sys.argv else []
    run = Path(__file__).with_name("promises") / "run.py"
    subprocess.run([sys.executable, "-B", run, "loss", "--seed", "1", "--out", out, *faults])
    if not (summary := Path(out, "loss/summary.json")).exists():
        sys.exit(2)
    checks = json.loads(summary.read_text())["checks"]
    sys.exit(any(checks[name]["broken"] for name in CHECKS))
