"""Lends the rigs of other folders to the scripts beside this file, and has their shared steps."""

import sys
from pathlib import Path

sys.path += [
    str(Path(__file__).resolve().parents[1] / it) for it in ("drains", "procedures", "store")
]

import disks
from network import PORT, run
from rig import Network, add_spare, conclude, drains, stands_by, until, walk

__all__ = [
    "PORT",
    "Network",
    "add_spare",
    "conclude",
    "disks",
    "drains",
    "gives",
    "replace_disk",
    "restart_all",
    "run",
    "stands_by",
    "until",
    "walk",
]


def restart_all(net):
    nodes = list(net.process)
    for node in nodes:
        net.stop(node)
    for node in nodes:
        net.start(node)


def replace_disk(net, node):
    net.stop(node)
    net.wipe(node)
    net.start(node)


def gives(net, node, root, block):
    got = net.get(node, root, 13_000)
    print(f"a get at node {node} gives", "the block" if got == block else got)
    return got == block
