"""Adds followers, spares and slow links to the nodes of `ledgers/rig.py`."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "ledgers"))
from rig import SWELL, conclude, now, sh, sleep  # noqa: E402

__all__ = ["add_follower", "add_spare", "conclude", "limit_downlink", "now", "sleep"]


async def add_follower(rig, *upstreams):
    """The follower has yet to be started."""
    home = rig.work / f"follower-{len(rig.hosts)}"
    addresses = ",".join(f"{it.key}@{it.ip}:7400" for it in upstreams)
    key = sh(SWELL, "join", "--out", home, "--follow", addresses).split()[0]
    return await rig.add(home, key)


async def add_spare(rig, host):
    """A second process with a validator's key. It has yet to be started."""
    home = rig.work / f"spare-{len(rig.hosts)}"
    shutil.copytree(host.home, home, ignore=shutil.ignore_patterns("data", "api"))
    return await rig.add(home, host.key)


def limit_downlink(host, mbps):
    device = f"h{host.index}"
    sh("ip", "link", "set", device, "gso_max_segs", 1)
    sh(*f"tc qdisc replace dev {device} root tbf rate {mbps}mbit burst 8000 latency 100ms".split())
