"""A roster file, as data."""

import bisect
import itertools
import os
import tomllib

import tomli_w
from blake3 import blake3


class Roster:
    """`roster["slot_ms"]` reads the file as it is now. Changes are written at once."""

    def __init__(self, path):
        self.path = path

    def read(self):
        return tomllib.loads(self.path.read_text())

    def write(self, table):
        new = self.path.with_suffix(".new")
        new.write_text(tomli_w.dumps(table) + "# end of epoch\n")
        os.replace(new, self.path)

    def __getitem__(self, name):
        return self.read()[name]

    def set(self, **fields):
        """Changes fields at the top of the file, such as `retained_slots`. None deletes one."""
        self.write(_changed(self.read(), fields))

    def set_epoch(self, index=0, **fields):
        """Changes fields of one epoch. None deletes one."""
        table = self.read()
        table["epoch"][index] = _changed(table["epoch"][index], fields)
        self.write(table)

    def add(self, epoch):
        """Appends a set, which `Network.epoch` makes."""
        self.set(epoch=[*self["epoch"], epoch])

    def copy(self, path):
        path.write_bytes(self.path.read_bytes())
        return Roster(path)

    def proposer_key(self, slot):
        """By docs/protocol.md, where each slot has one proposer and each turn one slot."""
        epoch = next(it for it in reversed(self["epoch"]) if it["first_slot"] <= slot)
        validators = epoch["validators"]
        if schedule := epoch.get("schedule"):
            return validators[schedule[slot % len(schedule)]]["key"]
        seed = bytes.fromhex(epoch["seed"]) + slot.to_bytes(8)
        lot = int.from_bytes(blake3(seed, derive_key_context="swell 1 schedule").digest(16))
        sums = list(itertools.accumulate(it["stake"] for it in validators))
        return validators[bisect.bisect(sums, lot % sums[-1])]["key"]


def _changed(table, fields):
    return {name: value for name, value in (table | fields).items() if value is not None}
