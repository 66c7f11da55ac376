#!/usr/bin/env python3
"""Prints when each stage of delivery ended, over all pairs of a testnet's run.

    swell testnet scenarios/brief-storm.toml --out DIR && bench/stages.py DIR

A run on several machines has a folder for each in DIR.
"""

import json
import math
import sys
from pathlib import Path

SHARES = (0.5, 0.9, 0.99, 1.0)


def stages(folder: Path) -> dict[str, list[float]]:
    """Each stage's seconds, for every pair whose client got its block."""
    lines = (
        line for path in folder.rglob("history-*.jsonl") for line in path.read_text().splitlines()
    )
    events = sorted(map(json.loads, lines), key=lambda it: -it["t_s"])
    blocks = {it["root"]: it for it in events if it["event"] == "pub_root"}
    read = {
        (it["root"], it["node"]): it["t_s"]
        for it in events
        if it["event"] == "get_end" and "available" in it["answer"]
    }
    found: dict[str, list[float]] = {}
    for it in (it for it in events if it["event"] == "timing"):
        block, read_s = blocks.get(it["root"]), read.get((it["root"], it["node"]))
        if block is None or read_s is None or block["node"] == it["node"]:
            continue
        times = {
            "the first chunk": it["first_chunk_s"] - block["t_s"],
            "k chunks": it["k_chunks_s"] - block["t_s"],
            "the verdict": it["rebuilt_s"] - block["t_s"],
            "the client has it": read_s - block["t_s"],
            "k chunks to verdict": it["rebuilt_s"] - it["k_chunks_s"],
            "verdict to client": read_s - it["rebuilt_s"],
        }
        for name, seconds in times.items():
            found.setdefault(name, []).append(seconds)
    return found


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print(f"{'seconds':20}", *(f"{share:6.0%}" for share in SHARES))
    for name, values in stages(Path(sys.argv[1])).items():
        values.sort()
        print(
            f"{name:20}",
            *(f"{values[math.ceil(share * len(values)) - 1]:6.3f}" for share in SHARES),
        )
