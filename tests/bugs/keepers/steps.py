"""The network of ../drains, and the steps that these scripts share."""

import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "drains"))
sys.path.append(str(Path(__file__).resolve().parent.parent / "procedures"))

from network import run
from rig import Network, conclude, drains, until, walk

__all__ = ["Network", "certify", "conclude", "drains", "run", "until", "walk"]


def told(count, retained, slot_ms=100):
    return Network(count, "--told-slots", "--slot-ms", slot_ms, "--retained-slots", retained)


def certify(net, slots):
    """Has a block certified in the first of these slots that allows it. Gives slot and root."""
    for slot in slots:
        net.reach(slot)
        for node in net.process:
            path = f"/v1/slots/{slot}/block?wait=dispersed"
            status, answer = net.call(node, path, os.urandom(20_000))
            if status == 200:
                return slot, answer["root"]
    raise AssertionError("no block was certified")


def restart(net, nodes, retained=None, wiped=()):
    """Stops these nodes, and then starts them, with another retention if one is given."""
    if retained:
        net.set("retained_slots", retained)
    for node in nodes:
        net.stop(node)
    for node in wiped:
        net.wipe(node)
    for node in nodes:
        net.start(node)


def gives(net, node, root):
    got = net.get(node, root, 13_000)
    print(f"a get at node {node} gives", got if isinstance(got, str) else "the block")
    return not isinstance(got, str)


def publishes(net, node):
    """True if the node signs a block in one of its next two turns by the clock."""
    for _ in range(2):
        net.reach(net.slot() + 1)
        slot = net.status(node)["next_turn"]
        net.reach(slot)
        status, answer = net.call(node, f"/v1/slots/{slot}/block", os.urandom(1000))
        print(f"node {node} publishes in slot {slot}:", status, answer.get("error", ""))
        if status == 200:
            return True
    return False
