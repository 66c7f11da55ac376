"""The record of a case: every call with its reply, and every fault. tests/check judges it.

An entry is a JSON object with a `kind`, and the Unix times `t` and `end` at which the thing began
and ended. tests/check/README.md lists the kinds and their fields.
"""

import json
import time

from blake3 import blake3

# So many of the first blocks are kept whole, for the checker to compute their roots anew.
KEPT_BLOCKS, KEPT_BYTES = 100, 8_000_000


class Record:
    def __init__(self):
        self.entries, self.blocks, self._room = [], {}, KEPT_BYTES

    def add(self, kind, **fields):
        now = time.time()
        entry = {"kind": kind, "t": now, "end": now, **fields}
        self.entries.append(entry)
        return entry

    def digest(self, data):
        """What stands for a block's bytes in an entry."""
        name = f"{blake3(data).hexdigest(16)}:{len(data)}"
        if name not in self.blocks and len(self.blocks) < KEPT_BLOCKS and len(data) <= self._room:
            self.blocks[name] = bytes(data)
            self._room -= len(data)
        return name

    def save(self, path):
        path.write_text("".join(json.dumps(it, default=str) + "\n" for it in list(self.entries)))
