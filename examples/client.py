#!/usr/bin/env python3
"""Uses the package in clients/python on a testnet that was started with --keep:

    swell testnet --keep --out runs/demo
    python3 examples/client.py runs/demo/nodes.json

It publishes a block at whichever validator's turn comes first, and reads it back from all. Half of
the block's transactions are known to everybody, and the rest are sent ahead.
"""

import hashlib
import json
import os
import sys
import time
from pathlib import Path

# So that this runs from a checkout, without `pip install clients/python`.
sys.path.append(str(Path(__file__).resolve().parent.parent / "clients/python"))

from swell_client import Refused, Swell


def listed(items):
    return b"".join(len(item).to_bytes(4, "big") + item for item in items)


def publish_in_turn(nodes, private, block):
    """Finds a node that has a free slot, and has it send `private` ahead and then the block."""
    while True:
        for node in nodes:
            try:
                slot = node.status()["slot"]
                node.ahead(slot, private)
                time.sleep(0.5)  # A real chain is still collecting transactions.
                return node.publish(slot, block)
            except Refused as refusal:
                if refusal.error not in ("out_of_turn", "already_signed", "wrong_time"):
                    raise
        time.sleep(0.2)


def main(nodes_file):
    with open(nodes_file) as file:
        nodes = [Swell(node["api"], node["token_file"]) for node in json.load(file)]
    public, private = ([os.urandom(246) for _ in range(1000)] for _ in range(2))
    block, events = listed(public + private), nodes[0].events()
    for node in nodes:
        node.known(public)

    published = publish_in_turn(nodes, private, block)
    root, receipts = published["root"], published["certificate"]["receipts"]
    print(f"published {root} in slot {published['slot']}, with {len(receipts)} receipts")

    next(event for event in events if event["type"] == "available" and event["root"] == root)
    print("validator 0 announced that it is available")

    for index, node in enumerate(nodes):
        if node.get(root, timeout_ms=30_000) != block:
            sys.exit(f"validator {index} did not return the block")
    print(f"all {len(nodes)} validators returned the same {len(block)} bytes")
    saved = [node.status()["items"] for node in nodes]
    saved = max(items["known_saved_bytes"] + items["ahead_saved_bytes"] for items in saved)
    print(f"up to {saved} of them were there before the block was published")

    if nodes[0].get(hashlib.sha256(b"no such block").hexdigest(), timeout_ms=100) is None:
        print("a root that nobody published is missing")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
