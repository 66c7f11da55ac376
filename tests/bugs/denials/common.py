"""The rig of ../knowledge, and the steps that the scripts beside this file share."""

import importlib
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "knowledge"))
asking = importlib.import_module("asking")
certify, crowd, stream_end = asking.certify, asking.crowd, asking.stream_end
NO_ROOT = "ab" * 32


def part(side, others):
    """Drops all UDP between two groups of nodes, and leaves the rest alone."""
    a, b = ("{ " + ", ".join(str(crowd.PORT + n) for n in it) + " }" for it in (side, others))
    rules = (
        "table inet cut { chain in { type filter hook input priority 0;"
        f" udp dport {a} udp sport {b} drop; udp sport {a} udp dport {b} drop; }}; }}"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
