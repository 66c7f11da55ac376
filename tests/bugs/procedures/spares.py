"""Four validators, three of them with hot spares behind floating addresses."""

import os
import time

from network import PORT, Network

SLOT = 5


def network():
    return Network(4, "--told-slots", "--slot-ms", 1000, "--schedule", 0)


def run_and_stop(net, program):
    """Has blocks certified up to `SLOT`, and stops all nodes. Gives the spares and its root."""
    net.start_all(program=program)
    spares = [net.spare(node) for node in range(3)]
    for spare in spares:
        net.start(spare, program=program)
    time.sleep(3)
    for slot in range(1, SLOT + 1):
        net.reach(slot)
        root = net.publish(0, slot, os.urandom(20_000))
    for node in spares + net.validators:
        net.stop(node)
    return spares, root


def start_at_roster_addresses(net, nodes):
    for at, node in enumerate(nodes):
        net.start(node, "--listen", f"127.0.0.1:{PORT + at}")
    net.reach(SLOT)
