"""The network of ../procedures, with the steps that the scripts beside this file share."""

import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "procedures"))
from network import PORT, Network, conclude, run, until  # noqa: E402, F401


def new_set(net, first_slot, stakes, **more):
    """`stakes` has a stake for each member's node."""
    entries = [
        dict(key=net.keys[node], address=f"127.0.0.1:{PORT + node}", stake=stake)
        for node, stake in stakes.items()
    ]
    return dict(first_slot=first_slot, seed=f"{first_slot:064x}", validators=entries, **more)


def give(net, nodes, *sets):
    for node in nodes:
        for it in sets:
            status, answer = net.call(node, "/v1/epochs", it)
            assert status == 204, answer


def walk(net, slots, nodes=None, pause=0.05):
    for slot in slots:
        net.reach(slot, nodes)
        time.sleep(pause)


def certify(net, node, slot, block=None):
    """Gives the root and the certificate."""
    block = os.urandom(100_000) if block is None else block
    status, answer = net.call(node, f"/v1/slots/{slot}/block?wait=dispersed", block)
    assert status == 200, answer
    return answer["root"], answer["certificate"]


def verify(net, node, certificate):
    """Gives "true", or the word of the refusal."""
    status, answer = net.call(node, "/v1/certificates/verify", certificate)
    return "true" if status == 200 else answer["error"]
