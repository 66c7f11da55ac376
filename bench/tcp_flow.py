"""An endless Cubic flow (iperf3) through one cap of the lab's kernel links.

Its far end is a host behind the hub, so it crosses no other cap. Its near end is a *neighbour*, a
host behind the same link, or the validator's *own* host, where Linux keeps TCP's queue to a few
packets.
"""

# namespaces.py has no annotations.
# mypy: allow-untyped-calls

import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from typing import Any

from namespaces import add_host, inside, shell

KINDS = ["uplink, neighbour", "uplink, own host", "downlink"]
# What is left of a 1,514-byte frame for TCP's payload.
GOODPUT = 1448 / 1514
INTERVAL = re.compile(r"([\d.]+)-([\d.]+) +sec .* ([\d.]+) Kbits/sec *$")


class Flow:
    """One TCP flow, and what its receiver got in each tenth of a second of the wall clock.

    `node` is as in a testnet's nodes.json, and `far` is a namespace and an address from `add_host`.
    The flow adds its processes to `children`, and the caller ends them.
    """

    def __init__(
        self,
        kind: str,
        node: dict[str, Any],
        number: int,
        hub: str,
        far: tuple[str, str],
        children: list[subprocess.Popen[Any]],
    ) -> None:
        self.kind, self.validator = kind, node["index"]
        self.samples: list[tuple[float, float, float]] = []
        near = node["namespace"], node["address"].partition(":")[0]
        if kind != "uplink, own host":
            router, near = near[1], add_host(near[0], 1 + number)
            shell(hub, f"ip route add {near[1]} via {router} dev v{node['index']} onlink")
        sender, receiver = (far, near) if kind == "downlink" else (near, far)
        iperf = ["iperf3", "--port", 5201 + number, "--interval", 0.1]
        serve = inside(receiver[0], *iperf, "--server", "--format", "k", "--forceflush")
        server = subprocess.Popen(
            serve, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        children.append(server)
        assert server.stdout
        while "listening" not in server.stdout.readline():
            if server.poll() is not None:
                sys.exit("iperf3 did not start; install it")
        client = inside(sender[0], *iperf, "-c", receiver[1], "-C", "cubic", "-t", 3600)
        children.append(subprocess.Popen(client, stdout=subprocess.DEVNULL))
        threading.Thread(target=self.record, args=[server.stdout], daemon=True).start()

    def record(self, lines: Iterable[str]) -> None:
        for match in filter(None, map(INTERVAL.search, lines)):
            start, end, kbps = map(float, match.groups())
            self.samples.append((time.time() - (end - start), time.time(), kbps * 1e3))

    def bps(self, start: float, end: float) -> float:
        bits = sum(bps * max(0, min(b, end) - max(a, start)) for a, b, bps in self.samples)
        return bits / (end - start)
