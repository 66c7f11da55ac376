"""The cluster of ../connectors, with what the scripts beside this file do to rosters."""

import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "connectors"))
from cluster import (  # noqa: E402, F401
    PORT,
    SWELL,
    Cluster,
    Refused,
    Swell,
    conclude,
    go_program,
    swell,
    until,
    wait,
)


def change(net, *flags):
    swell("roster", "change", net.roster, *flags, check=True)


def reload(net, node):
    """Sends SIGHUP, and gives what the node then logs about its roster."""
    log = net.homes[node] / "log"
    before = len(log.read_text())

    def lines():
        new = log.read_text()[before:].splitlines()
        return [it for it in new if "reloaded" in it or "took the roster" in it]

    net.process[node].send_signal(signal.SIGHUP)
    return lines()[-1] if wait(lines, 10) else "nothing was logged"
