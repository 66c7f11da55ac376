"""Bulk TCP beside the blocks: the same flows on the same links, whichever system is measured."""

import subprocess
import sys
from typing import Any

from harness import HERE

sys.path.append(str(HERE.parent))
from namespaces import add_host  # type: ignore[import-not-found]
from tcp_flow import GOODPUT, Flow  # type: ignore[import-not-found]

# Each is a neighbour's flow on one of the slowest links, so no system's own kernel can hold it back.
FLOWS = {"up": "uplink, neighbour", "down": "downlink"}


class BulkTcp:
    """One Cubic flow through the slowest host's uplink, and one through the next host's downlink."""

    def __init__(self) -> None:
        self.children: list[subprocess.Popen[Any]] = []
        self.flows: dict[str, tuple[Flow, float]] = {}

    def start(self, plan: dict[str, Any], nodes: list[dict[str, Any]], hub: str) -> None:
        links = [validator["link"] for validator in plan["validators"]]
        slowest = sorted(range(len(links)), key=lambda index: links[index]["down_bps"])
        far = add_host(hub, 0)
        for number, (way, kind) in enumerate(FLOWS.items()):
            host = slowest[number]
            flow = Flow(kind, nodes[host], number, hub, far, self.children)
            self.flows[way] = flow, links[host][f"{way}_bps"]

    def shares(self, start: float, seconds: float) -> dict[str, float]:
        """Each flow's share of its link over so many seconds from `start`, on the wall clock."""
        return {
            way: flow.bps(start, start + seconds) / GOODPUT / link_bps
            for way, (flow, link_bps) in self.flows.items()
        }

    def stop(self) -> None:
        for child in reversed(self.children):
            child.kill()
            child.wait()
