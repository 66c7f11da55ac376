"""The record of a case: every call with its reply, and every fault. tests/check judges it.

An entry is a JSON object with a `kind`, and the Unix times `t` and `end` at which the thing began
and ended. tests/check/README.md lists the kinds and their fields.
"""

import json
import time

from check.contents import digest_of

# So many of the first blocks are kept whole, for the checker to compute their roots anew.
KEPT_BLOCKS, KEPT_BYTES = 100, 8_000_000
# The bytes of streams up to this length are kept, since a reader may get any first part of them.
KEPT_STREAM_BYTES = 1_000_000


class Record:
    def __init__(self):
        self.entries, self.blocks, self._room, self._kept = [], {}, KEPT_BYTES, 0

    def add(self, kind, **fields):
        now = time.time()
        entry = {"kind": kind, "t": now, "end": now, **fields}
        self.entries.append(entry)
        return entry

    def digest(self, data):
        """What stands for a block's bytes in an entry."""
        name = digest_of(data)
        if name not in self.blocks and self._kept < KEPT_BLOCKS and len(data) <= self._room:
            self.blocks[name] = bytes(data)
            self._room, self._kept = self._room - len(data), self._kept + 1
        return name

    def keep_written(self, call, data):
        """Keeps the first part of all that a stream's writer has written so far."""
        self.blocks[call.setdefault("written", f"stream {id(call)}")] = data[:KEPT_STREAM_BYTES]
        call["written_bytes"] = len(data)

    def save(self, path):
        path.write_text("".join(json.dumps(it, default=str) + "\n" for it in list(self.entries)))
