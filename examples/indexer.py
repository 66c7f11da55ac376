#!/usr/bin/env python3
"""Indexes every block into SQLite exactly once, however often this or the node is killed.

    pip install ./clients/python
    examples/indexer.py 127.0.0.1:7400 net/validator-0/token index.db

The cursor is stored in the same transaction as the block's row, so a crash keeps both or neither.
"""

import hashlib
import math
import sqlite3
import sys

from swell_client import FeedItem, Refused, Swell

SCHEMA = """
    CREATE TABLE IF NOT EXISTS blocks (slot, proposer, root, sha256, late);
    CREATE INDEX IF NOT EXISTS by_slot ON blocks (slot);
    CREATE TABLE IF NOT EXISTS place AS SELECT '' AS cursor, 0 AS is_by_slot;
"""


def index(db: sqlite3.Connection, item: FeedItem, may_repeat: bool) -> None:
    name = item["slot"], item["proposer"], item["root"]
    known = "SELECT 1 FROM blocks WHERE (slot, proposer, root) = (?, ?, ?)"
    if not (may_repeat and db.execute(known, name).fetchone()):
        row = *name, hashlib.sha256(item["bytes"]).hexdigest(), item["late"]
        db.execute("INSERT INTO blocks VALUES (?, ?, ?, ?, ?)", row)


def main(api: str, token_file: str, path: str) -> None:
    node, db = Swell(api, token_file, patience_s=math.inf), sqlite3.connect(path)
    db.executescript(SCHEMA)
    while True:
        cursor, is_by_slot = db.execute("SELECT * FROM place").fetchone()
        try:
            for item in node.blocks(after=cursor, follow=True):
                with db:
                    if item["type"] == "block":
                        index(db, item, is_by_slot)
                    else:
                        print(item, file=sys.stderr)
                    db.execute("UPDATE place SET cursor = ?", [item["cursor"]])
        except Refused as refusal:
            if refusal.error not in ("cursor_unknown", "cursor_expired"):
                raise
            # This node's feed may have blocks that the index has too.
            print(refusal, file=sys.stderr)
            with db:
                db.execute("UPDATE place SET cursor = '', is_by_slot = 1")


if __name__ == "__main__":
    main(*sys.argv[1:])
