"""Lends the rigs of `../procedures` and `../store` to the scripts beside this file."""

import importlib
import re
import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / it) for it in ("procedures", "store")]
network = importlib.import_module("network")
disks = importlib.import_module("disks")


def restart_with_retention(net, nodes, slots):
    """Restarts nodes of a `network.Network`. `None` stands for the default retention."""
    rest = re.sub(r"(?m)^retained_slots.*\n", "", net.roster.read_text())
    net.roster.write_text(f"retained_slots = {slots}\n{rest}" if slots else rest)
    for node in nodes:
        net.stop(node)
    for node in nodes:
        net.start(node)
