"""What a record says has happened."""

from typing import NamedTuple


class Finding(NamedTuple):
    check: str
    what: str
    entry: dict


class History:
    def __init__(self, entries, blocks):
        self.entries, self.blocks = entries, blocks
