#!/usr/bin/env python3
"""A client of Swell's HTTP API, in Python's standard library.

Import `Swell`, or run this against a testnet that was started with --keep:

    swell testnet --keep --out runs/demo
    python3 examples/client.py runs/demo/nodes.json

It publishes a block at whichever validator's turn comes first, and reads it back from all. Half of
the block's transactions are known to everybody, and the rest are sent ahead.
"""

import hashlib
import http.client
import json
import os
import sys
import time
import urllib.error
import urllib.request


class Refused(Exception):
    """The node said no. `error` is a word for programs, such as "invalid" or "out_of_turn"."""

    def __init__(self, problem):
        super().__init__(problem["message"])
        self.error = problem["error"]


def listed(items):
    return b"".join(len(item).to_bytes(4, "big") + item for item in items)


def read_events(lines):
    try:
        for line in lines:
            if line.startswith(b"data:") and line.endswith(b"\n"):
                yield json.loads(line[5:])
    except http.client.IncompleteRead:
        pass
    raise ConnectionError("the stream of events has ended, and later ones are lost; open another")


class Swell:
    """One node."""

    def __init__(self, api, token_file):
        with open(token_file) as token:
            self.api, self.token = api, token.read().strip()
        # The API is on loopback, whatever proxy the environment names.
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def call(self, path, body=None):
        headers = {"Authorization": f"Bearer {self.token}"}
        try:
            return self.opener.open(urllib.request.Request(self.api + path, body, headers))
        except urllib.error.HTTPError as refusal:
            raise Refused(json.load(refusal)) from None

    def status(self):
        return json.load(self.call("/v1/status"))

    def known(self, items):
        """Says that the chain has these byte strings, and that the other validators probably have."""
        self.call("/v1/known", listed(items))

    def ahead(self, slot, items):
        """Sends byte strings to every validator now, because this slot's block may have them."""
        self.call(f"/v1/slots/{slot}/ahead", listed(items))

    def publish(self, slot, block):
        """Returns the root and the certificate, once the block no longer needs this node."""
        return json.load(self.call(f"/v1/slots/{slot}/block?wait=dispersed", block))

    def get(self, root, timeout_ms=2000):
        """The block's bytes, or None if it is missing so far or has expired. An invalid one raises Refused."""
        try:
            return self.call(f"/v1/blocks/{root}?timeout_ms={timeout_ms}").read()
        except Refused as refusal:
            if refusal.error not in ("missing", "expired"):
                raise
            return None

    def events(self):
        """Everything that happens from now on. Events that are lost have one of the type "lagged" in
        their place, and the end of the stream, as when the node stops, raises ConnectionError."""
        return read_events(self.call("/v1/events"))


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
