"""Reads what the release of disk format 5 has left in a node's file of grants.

The layout is in that release's docs/storage.md, under "The grants".
"""

import io

FRAME_HEADER = 8
# The roles of a disk whose process had the key. The second says that its spare had stopped.
ACTIVE, SOLE = 2, 3


class Fields(io.BytesIO):
    def byte(self):
        return self.read(1)[0]

    def varint(self):
        byte = self.byte()
        return byte if byte < 0x80 else byte - 0x80 + (self.varint() << 7)

    def optional(self, read):
        if self.byte():
            read()

    def taken(self):
        for _ in range(self.byte().bit_count()):
            self.varint()
        self.optional(self.varint)
        self.optional(self.varint)


def has_key(node):
    """True if the disk says that its last process had the key, and did not hand it over."""
    fields = Fields((node.disk.path / "grants.0").read_bytes()[FRAME_HEADER:])
    fields.read(4)  # origin
    fields.read(12 * fields.varint())  # processes
    fields.read(3)  # unheard, has_twin, is_final
    for _ in range(fields.varint()):
        fields.read(32 + 12)  # key, holder
        fields.optional(fields.taken)  # before_votes
        fields.optional(fields.taken)  # unused
        fields.taken()
        fields.byte()  # rival
    fields.read(4)  # guard
    fields.optional(lambda: fields.read(8))  # machine, boot
    return fields.byte() in (ACTIVE, SOLE)
