"""Asks a node all that it says of one block, for the scripts beside this file."""

import json
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "proposers"))

from dag import PORT, Network, conclude, cut, until, waits_for  # noqa: E402, F401


def answers(net, node, slot, root, proposer=0):
    """One word each for the slot's list, its stream and the block's header."""
    status, body = net.call(node, f"/v1/slots/{slot}/blocks")
    if status == 200:
        listed = "listed" if root in [it["root"] for it in body["blocks"]] else "unlisted"
    else:
        listed = body["error"]
    path = f"/v1/slots/{slot}/stream?timeout_ms=1500&proposer={net.keys[proposer]}"
    status, body = net.call(node, path)
    end = json.loads(body[body.rfind(b'{"') :]) if status == 200 else body
    status, body = net.call(node, f"/v1/blocks/{root}/header")
    return {
        "list": listed,
        "stream": end.get("verdict") or end.get("error"),
        "header": "given" if status == 200 else body["error"],
    }


def says_there_was_none(said):
    return said["list"] == "unlisted" or said["stream"] == "abandoned"


def run_chain(net, slots, nodes, named=(), query="?wait=dispersed"):
    """Tells these nodes each slot, in which validator 0 publishes. Returns each slot's root."""
    roots = {}
    for slot in slots:
        net.each(lambda node, slot=slot: net.tell(node, slot, named), nodes)
        roots[slot] = net.publish(0, slot, os.urandom(1000), query)
    return roots


def hide(net, nodes):
    """Puts these validators behind NAT: the roster has no address for them."""
    text = open(net.roster).read()
    for node in nodes:
        line = f'address = "127.0.0.1:{PORT + node}"\n'
        assert line in text
        text = text.replace(line, "")
    open(net.roster, "w").write(text)


def replace_disk(net, node, slot, named):
    net.kill(node)
    net.wipe(node)
    net.start(node)
    net.tell(node, slot, named)
    net.ready([node])
