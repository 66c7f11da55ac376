"""The rig of ../signing, and what the scripts here add to it."""

import http.client
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "signing"))

from nodes import PORT, Network, conclude, cut, happens, heal, until

__all__ = [
    "Network",
    "begin_stream",
    "conclude",
    "cut",
    "happens",
    "heal",
    "insist",
    "read_stream",
    "until",
]


def insist(net, node, slot, seconds):
    """Offers one block until it is signed, as a chain that waits for it would."""
    block, began = os.urandom(20_000), time.monotonic()
    while True:
        root, said = net.offer(node, slot, block)
        if root or time.monotonic() - began > seconds:
            break
        time.sleep(0.2)
    print(
        f"slot {slot} at node {node} after {time.monotonic() - began:.1f} s: {said};",
        f"ready: {net.is_ready(node)}; next_turn: {net.status(node)['next_turn']}",
    )
    return root is not None


def read_stream(net, node, slot, timeout_ms=300):
    """How many bytes a reader gets, and how its stream ends."""
    stream = net.call(node, f"/v1/slots/{slot}/stream?timeout_ms={timeout_ms}")[1]
    at = stream.rindex(b'{"verdict"')
    return at, json.loads(stream[at:])


def begin_stream(net, node, slot):
    """Writes 800 kB of a stream. Returns its connection, which is still open."""
    writer = http.client.HTTPConnection("127.0.0.1", PORT + node)
    writer.putrequest("POST", f"/v1/slots/{slot}/stream")
    for header in (net.headers(node) | {"Transfer-Encoding": "chunked"}).items():
        writer.putheader(*header)
    writer.endheaders()
    writer.send(b"%x\r\n%s\r\n" % (800_000, os.urandom(800_000)))
    return writer
