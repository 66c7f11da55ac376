"""The rigs of ../connectors, and a chain with epochs, for the scripts beside this file."""

import importlib
import sys
import tomllib
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "connectors"))
cluster, comet = importlib.import_module("cluster"), importlib.import_module("comet")


def begin(net, slot, nodes, epoch_slots):
    """Begins a slot. Three slots before each epoch, the chain learns its set, and gives it."""
    first = slot + 3
    if first % epoch_slots == 0:
        entries = tomllib.loads(net.roster.read_text())["epoch"][0]["validators"]
        slots = dict(first_slot=first, last_slot=first + epoch_slots - 1)
        epoch = slots | dict(seed=f"{first:064x}", schedule=[0], validators=entries)
        for node in nodes:
            net.client(node).set_validators(epoch)
    net.advance(slot, nodes)
