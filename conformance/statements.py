"""The schedule, lanes, headers, receipts and certificates, written from docs/protocol.md alone."""

import itertools
import math
import struct

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from commitment import Layout

VERSION = 1


def chunks_of(receipt):
    return {index for start, end in receipt["chunks"] for index in range(start, end)}


class Roster:
    """A roster file of one epoch, and the sets that follow it. Validators are named by their
    position in the file, so a later set must be a prefix of it."""

    def __init__(self, file):
        (epoch,) = file["epoch"]
        self.file, self.first_slot, self.later = file, epoch["first_slot"], []
        self.chain = blake3(file["chain"].encode(), derive_key_context="swell 1 chain").digest()
        self.seed = bytes.fromhex(epoch["seed"])
        self.schedule = epoch.get("schedule")
        self.per_slot = epoch.get("proposers_per_slot", 1)
        self.named = {} if epoch.get("told_proposers") else None
        self.validators = epoch["validators"]
        self.keys = [validator["key"] for validator in self.validators]
        count = len(self.keys)
        root = round(math.sqrt(count))
        self.lane_count = max(1, min(root, max(16, root // 2), count // 4, 32))
        self.lane = self._deal()

    def then(self, epoch):
        later = Roster({**self.file, "epoch": [epoch]})
        assert later.keys == self.keys[: len(later.keys)]
        self.later.append(later)

    def at(self, slot):
        return next((later for later in reversed(self.later) if later.first_slot <= slot), self)

    def stakes(self, slot):
        return {validator["key"]: validator["stake"] for validator in self.at(slot).validators}

    def proposer(self, slot):
        if self.at(slot) is not self:
            return self.at(slot).proposer(slot)
        if self.named is not None:
            return self.named.get(slot)
        if self.schedule:
            return self.schedule[slot % len(self.schedule)]
        return self._draw(slot, 1)[0]

    def proposers(self, slot):
        """Several are known here only where they are drawn by stake, or are everybody."""
        roster = self.at(slot)
        if roster.per_slot == "all":
            return list(range(len(roster.keys)))
        return [self.proposer(slot)] if roster.per_slot == 1 else roster._draw(slot, roster.per_slot)

    def _draw(self, slot, count):
        draw = blake3(self.seed + struct.pack(">Q", slot), derive_key_context="swell 1 schedule")
        stakes, drawn = [validator["stake"] for validator in self.validators], []
        for nth in range(count):
            sums = list(itertools.accumulate(stakes))
            ticket = int.from_bytes(draw.digest(16, seek=16 * nth), "big") % sums[-1]
            drawn.append(next(node for node, total in enumerate(sums) if total > ticket))
            stakes[drawn[-1]] = 0
        return drawn

    def _deal(self):
        def turn(node):
            validator = self.validators[node]
            region = blake3(validator.get("region", "").encode(), key=self.seed).digest()
            lot = blake3(bytes.fromhex(self.keys[node]), key=self.seed).digest()
            return "address" not in validator, region, lot

        order = sorted(range(len(self.validators)), key=turn)
        return {node: place % self.lane_count for place, node in enumerate(order)}

    def lane_chunks(self, node, layout):
        if self.lane_count == 1 and len(self.validators) > 1:
            parity = layout.k // 5 if layout.k // 5 >= 128 else 192
            return set(range(min(layout.n, layout.k + parity)))
        groups = range(self.lane[node], layout.groups, self.lane_count)
        return {index for g in groups for index in layout.group(g)}

    def _signed(self, key, signature, kind, slot, root, rest=b""):
        message = (
            kind
            + bytes([0, VERSION])
            + self.chain
            + struct.pack(">Q", slot)
            + bytes.fromhex(root)
            + rest
        )
        try:
            VerifyKey(bytes.fromhex(key)).verify(message, bytes.fromhex(signature))
        except BadSignatureError:
            return False
        return key in self.keys

    def header_is_valid(self, header):
        slot, root = header["slot"], header["root"]
        return (
            Layout(header["block_bytes"]).root(bytes.fromhex(header["tree"])) == root
            and header["proposer"] in [self.keys[node] for node in self.proposers(slot)]
            and self._signed(header["proposer"], header["signature"], b"swell header", slot, root)
        )

    def receipt_is_valid(self, slot, root, receipt, proposer):
        is_sole = self.at(slot).per_slot == 1
        bounds = [bound for run in receipt["chunks"] for bound in run]
        return all(a < b for a, b in itertools.pairwise(bounds)) and self._signed(
            receipt["signer"],
            receipt["signature"],
            b"swell receipt" if is_sole else b"swell proposer's receipt",
            slot,
            root,
            bytes.fromhex("" if is_sole else proposer) + struct.pack(f">{len(bounds)}I", *bounds),
        )

    def certificate_is_valid(self, certificate):
        header, receipts = certificate["header"], certificate["receipts"]
        slot, layout = header["slot"], Layout(header["block_bytes"])
        signers = {receipt["signer"] for receipt in receipts}
        holdings = [chunks_of(receipt) for receipt in receipts]
        everyone = self.stakes(slot)
        stakes = [stake for key, stake in everyone.items() if key in signers and stake > 0]
        return (
            self.header_is_valid(header)
            and len(signers) == len(receipts)
            and header["proposer"] not in signers
            and all(
                self.receipt_is_valid(slot, header["root"], r, header["proposer"]) for r in receipts
            )
            and all(len(held) >= layout.k and max(held) < layout.n for held in holdings)
            and 3 * sum(stakes) > sum(everyone.values())
            and certificate["margin"] < len(stakes)
        )

    def is_equivocation(self, headers):
        a, b = headers
        return (
            a["slot"] == b["slot"]
            and a["proposer"] == b["proposer"]
            and a["root"] != b["root"]
            and self.header_is_valid(a)
            and self.header_is_valid(b)
        )
