"""The rig of ../large, and the questions that the scripts beside this file ask."""

import importlib
import json
import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "large"))
crowd = importlib.import_module("crowd")


def certify(net, node, size=2000):
    """Has a block certified in the clock's next slot. Returns the slot and the root."""
    slot = net.wait_for_slot(net.slot() + 1)
    return slot, net.publish(node, slot, os.urandom(size), "?wait=dispersed&timeout_ms=20000")


def stream_end(net, node, slot, timeout_ms=2000):
    status, answer = net.call(node, f"/v1/slots/{slot}/stream?timeout_ms={timeout_ms}")
    if status != 200 or b'{"verdict"' not in answer:
        return status
    return json.loads(answer[answer.rindex(b'{"verdict"') :])["verdict"]


def ask(net, node, slot, root):
    """What a node says of a block's header, and how many blocks it lists for its slot."""
    header = net.call(node, f"/v1/blocks/{root}/header")[0]
    status, listed = net.call(node, f"/v1/slots/{slot}/blocks")
    return {"header": header, "listed": len(listed["blocks"]) if status == 200 else f"({status})"}


def is_denial(answers):
    return answers["header"] == 404 or answers["listed"] == 0
