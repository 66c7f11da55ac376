"""The record's format, and the definitions that the driver and the checker share."""

import hashlib
import importlib
import json
import random
import time
from pathlib import Path
from typing import Any

Entry = dict[str, Any]

# The conformance suite's second implementation of roots, proofs, schedules and signatures.
aggregates: Any = importlib.import_module("aggregates")
commitment: Any = importlib.import_module("commitment")
statements: Any = importlib.import_module("statements")


class Record:
    """One JSON object a line. `t` and `end` are the Unix times at which a thing began and ended."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("w")

    def add(self, kind: str, **fields: Any) -> Entry:
        now = time.time()
        entry = {"kind": kind, "t": now, "end": now, **fields}
        self.file.write(json.dumps(entry) + "\n")
        return entry


def read(path: Path) -> list[Entry]:
    with path.open() as file:
        return [json.loads(line) for line in file]


def block_of(name: str, size: int) -> bytes:
    """A block's bytes follow from its name, so the record need not hold them."""
    return random.Random(name).randbytes(size)


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:32]


class Sets:
    """The validator sets of a roster file."""

    def __init__(self, file: Entry) -> None:
        self.sets = [statements.Roster({**file, "epoch": [epoch]}) for epoch in file["epoch"]]

    def at(self, slot: int) -> Any:
        return next(it for it in reversed(self.sets) if it.first_slot <= slot)
