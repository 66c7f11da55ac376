"""The network of ../procedures, and the steps that these scripts share."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "procedures"))

from network import Network, conclude, until

__all__ = ["Network", "add_spare", "conclude", "drains", "stands_by", "until", "walk"]


def walk(net, slots, nodes=None):
    """Tells each of these slots, at the chain's pace."""
    for slot in slots:
        net.reach(slot, nodes)
        time.sleep(net.slot_s)


def drains(net, node, seconds):
    code, said = net.swell(node, "drain", "--timeout", seconds)
    print(f"swell drain exits with {code}: {said}")
    return code == 0


def stands_by(net, node):
    until(lambda: net.status(node)["standby"], 20, f"node {node} does not stand by")


def add_spare(net, of):
    """Starts a spare, and waits until its peers are old enough to let it take over."""
    spare = net.spare(of)
    net.start(spare)
    stands_by(net, spare)
    time.sleep(7)
    return spare
