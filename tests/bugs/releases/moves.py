"""The rig of ../leases, and what the scripts here add to it."""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "leases"))

from hosts import (
    PORT,
    Network,
    block,
    conclude,
    cut,
    heal,
    insist,
    signs_soon,
)

__all__ = [
    "Network",
    "block",
    "change_host",
    "conclude",
    "copy_disk",
    "cut",
    "heal",
    "insist",
    "signs_soon",
]


def copy_disk(net, node):
    """Moves a stopped node's directory, as `mv` does from one volume to another."""
    disk = net.disk(node)
    shutil.copytree(disk, f"{disk}.new")
    net.wipe(node)
    os.rename(f"{disk}.new", disk)


def change_host(net, node):
    """Gives a stopped node another socket behind the same address, as a new host has."""
    config = Path(net.homes[node], "config.toml")
    old, new = (f'\nlisten = "{host}:{PORT + node}"' for host in ("127.0.0.1", "0.0.0.0"))
    assert old in config.read_text()
    config.write_text(config.read_text().replace(old, new, 1))
