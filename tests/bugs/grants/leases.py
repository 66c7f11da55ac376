"""The rig of ../twins, and what the scripts here add to it."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "twins"))

from pairs import (
    PORT,
    Network,
    begin_stream,
    conclude,
    cut,
    happens,
    heal,
    insist,
    read_stream,
    until,
)

__all__ = [
    "PORT",
    "Network",
    "begin_stream",
    "block",
    "conclude",
    "cut",
    "happens",
    "heal",
    "insist",
    "read_stream",
    "signs_soon",
    "until",
]


def block():
    return os.urandom(20_000)


def signs_soon(net, node, seconds):
    """Offers a block in each slot of a chain that follows the clock, until one is signed."""
    said = []

    def signs():
        said.append(net.offer(node, net.slot(), block())[1])
        return said[-1] == "200"

    has_signed = happens(signs, seconds, 0.3)
    print(f"node {node} says {sorted(set(said))}; /readyz: {net.call(node, '/readyz')}")
    return has_signed
