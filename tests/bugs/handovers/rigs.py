"""The rigs of ../releases and ../twins, for the scripts beside this file."""

import importlib
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "releases"))
moves, pairs, nodes = map(importlib.import_module, ("moves", "pairs", "nodes"))


def fail_to_start(net, node):
    """Starts a node while its port is taken, so that it exits."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.1", nodes.PORT + node))
        net.spawn(node)
        assert net.process[node].wait(20) != 0
    assert "cannot listen" in net.log(node)
