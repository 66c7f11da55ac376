"""The rig of ../procedures, and the steps that the scripts beside this file share."""

import os
import sys
import time
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / it) for it in ("keepers", "procedures")]

from network import PORT, SWELL, SWELL_OLD
from steps import Network, certify, conclude, restart, run, told, until

__all__ = [
    "PORT",
    "SWELL",
    "SWELL_OLD",
    "Network",
    "certify",
    "conclude",
    "restart",
    "run",
    "told",
    "until",
]


def fill(net, slots, proposer=0):
    """Has a block certified in each slot, no faster than the slots last. Gives their roots."""
    roots = {}
    for slot in slots:
        net.reach(slot)
        roots[slot] = net.publish(proposer, slot, os.urandom(2000))
        time.sleep(0 if net.genesis else net.slot_s)
    return roots


def replace_disk(net, node, slot):
    """Follows "Replace a disk" in the manual."""
    code, said = net.swell(node, "drain", "--timeout", 30)
    assert code == 0, said
    restart(net, [node], wiped=[node])
    net.reach(slot)
    net.ready(node)
