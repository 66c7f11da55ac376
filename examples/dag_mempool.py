#!/usr/bin/env python3
"""A DAG mempool in the manner of Narwhal, on a network in which everybody proposes:

    swell init --validators 4 --out net --proposers-per-slot all --told-slots --slot-ms 100
    for v in 0 1 2 3; do swell run --config net/validator-$v/config.toml & done
    python3 examples/dag_mempool.py net

Each round is a slot. In it every validator publishes a vertex: a batch of transactions, and the
certificates of over two thirds of the round before. Swell spreads the vertices and certifies them.
A chain would send the certificates to its peers, and here one process plays all validators.
"""

import argparse
import copy
import os
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

# So that this runs from a checkout, without `pip install clients/python`.
sys.path.append(str(Path(__file__).resolve().parent.parent / "clients/python"))

from swell_client import Refused, Swell

WAIT_MS = 30_000


def connect(folder: Path) -> Swell:
    config = tomllib.loads((folder / "config.toml").read_text())
    return Swell(config["api"], folder / "token", patience_s=60)


def add_vertex(node: Swell, slot: int, parents: list[bytes], batch_bytes: int) -> bytes | None:
    """Checks the parents' certificates, publishes a vertex, and returns its own certificate.

    It returns None if the validator cannot sign this slot: it may have done so before a restart.
    """
    for parent in parents:
        if node.verify_certificate(parent)["slot"] != slot - 1:
            raise ValueError("a parent is not of the round before")
    links = b"".join(len(parent).to_bytes(2, "big") + parent for parent in parents)
    vertex = len(parents).to_bytes(2, "big") + links + os.urandom(batch_bytes)
    # The round goes on without a vertex that is refused for a second.
    proposer = copy.copy(node)
    proposer.patience_s = 1
    try:
        root = proposer.publish(slot, vertex, dispersed=False)["root"]
    except Refused as refusal:
        if refusal.error not in ("already_signed", "catching_up"):
            raise
        return None
    return node.certificate(root, WAIT_MS, two_thirds=True)


def main() -> None:
    parser = argparse.ArgumentParser(description="Runs a DAG mempool, and reports its throughput.")
    parser.add_argument("network", type=Path, help="the folder that `swell init` wrote")
    parser.add_argument("--rounds", type=int, default=50)
    parser.add_argument("--batch-bytes", type=int, default=500_000)
    args = parser.parse_args()

    nodes = [connect(folder) for folder in sorted(args.network.glob("validator-*"))]
    # A restarted node guesses its slot, and guesses low. A real chain would know its own.
    slot = max(node.status()["slot"] for node in nodes)
    # A node on a new disk is ready only once it has been told the slot.
    for node in nodes:
        node.advance_slot(slot)
    for node in nodes:
        node.wait_ready()
    quorum, rounds = 2 * len(nodes) // 3 + 1, 0
    parents: list[bytes] = []
    start = time.monotonic()
    with ThreadPoolExecutor(len(nodes)) as pool:
        while rounds < args.rounds:
            slot += 1
            for node in nodes:
                node.advance_slot(slot)
            step = partial(add_vertex, slot=slot, parents=parents, batch_bytes=args.batch_bytes)
            vertices = [vertex for vertex in pool.map(step, nodes) if vertex]
            # After a round with too few vertices, the DAG begins again.
            parents = vertices[:quorum] if len(vertices) >= quorum else []
            rounds += bool(parents)
    seconds = time.monotonic() - start

    # Consensus would now order the DAG, and every validator can read any vertex that is certified.
    for vertex in map(nodes[0].verify_certificate, parents):
        nodes[-1].fetch(vertex["root"], WAIT_MS, slot=vertex["slot"])
    megabytes = args.rounds * len(nodes) * args.batch_bytes / 1e6
    print(f"{args.rounds / seconds:.1f} rounds and {megabytes / seconds:.1f} MB certified a second")
    print(f"A certificate has {len(parents[0])} bytes.")


if __name__ == "__main__":
    main()
