"""A reader of one node's feed, which resumes by its cursor as docs/feed.md tells it to.

A *pass* is what it reads from the feed's beginning until its cursor is refused.
"""

import contextlib
import itertools
import json

PASSES = itertools.count()


class FeedReader:
    def __init__(self, node):
        self.node = node
        self._begin_pass()

    def _begin_pass(self):
        self.number, self.cursor, self.blocks = next(PASSES), None, set()

    def read(self, most_lines, encoding):
        """Follows the feed on one connection, and hangs up after so many lines."""
        query = {"follow": 1, "bytes": encoding, "after": self.cursor}
        with contextlib.closing(self.node.connect(20)) as connection:
            target = self.node.target("/v1/blocks", query)
            connection.request("GET", target, None, self.node.authorization)
            response = connection.getresponse()
            if response.status != 200:
                return self._take({"type": "error", **json.loads(response.read())})
            for _ in range(most_lines):
                if not (text := response.readline()).endswith(b"\n"):
                    return None
                line = json.loads(text)
                if line["type"] == "block":
                    is_raw, length = encoding == "raw", line["block_bytes"]
                    data = response.read(length) if is_raw else bytes.fromhex(line.pop("bytes"))
                    if is_raw and len(data) < length:
                        return None
                    line["got"] = self.node.record.digest(data)
                self._take(line)

    def _take(self, line):
        self.node.note("feed", **{"pass": self.number}, after=self.cursor, line=line)
        self.cursor = line.get("cursor", self.cursor)
        if line["type"] == "block":
            self.blocks.add((line["root"], line["slot"], line["proposer"]))
        elif line.get("error") in ("cursor_unknown", "cursor_expired"):
            self._begin_pass()
