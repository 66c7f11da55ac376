"""The cluster of ../connectors, with the calls that the scripts beside this file share."""

import contextlib
import os
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "connectors"))
from cluster import PORT, Cluster, Refused, conclude, cut_off, go_program, wait  # noqa: E402, F401


def give_set(net, nodes, first_slot, members, **turns):
    entries = [dict(key=net.keys[it], address=f"127.0.0.1:{PORT + it}", stake=1) for it in members]
    body = dict(first_slot=first_slot, seed=f"{first_slot:064x}", validators=entries, **turns)
    for node in nodes:
        status, answer = net.call(node, "/v1/epochs", body)
        assert status == 204, answer


def certify(net, slot, nodes=None, is_named=True, pause=0.3):
    """Begins a slot, and gives the root of validator 0's block once that has a certificate."""
    net.advance(slot, nodes, 0 if is_named else None)
    root = net.publish(0, slot, os.urandom(100_000))
    time.sleep(pause)
    return root


def events(net, node):
    """A list that grows with the node's events."""
    seen, stream = [], net.client(node).events()

    def collect():
        with contextlib.suppress(ConnectionError):
            seen.extend(stream)

    threading.Thread(target=collect, daemon=True).start()
    return seen


def ask(net, node, slot, root):
    """What a node says of a block, by its header, its slot's list and its slot's stream."""
    header = net.call(node, f"/v1/blocks/{root}/header")[0]
    status, listed = net.call(node, f"/v1/slots/{slot}/blocks")
    said = {
        "header": header,
        "list": [it["root"][:8] for it in listed["blocks"]] if status == 200 else status,
        "reader": net.read(node, slot, 2000)[1]["verdict"],
    }
    print(f"node {node}, ready {net.is_ready(node)}, of slot {slot}: {said}")
    return said


def is_denial(said):
    return said["header"] == 404 or said["list"] == [] or said["reader"] == "abandoned"
