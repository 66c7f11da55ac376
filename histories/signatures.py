"""Checks that no key signs two roots for a slot, whichever of its processes signs them."""
# mypy: allow-untyped-calls

import collections
import math
from typing import Any

from cluster import TWIN
from handover import Handover, Loss, Record
from world import Node, set_of


class Checker(Handover):
    """This class adds the rules for signatures to those that it inherits."""

    def __init__(self) -> None:
        super().__init__()
        # The roots that each (validator, slot) is known to have signed.
        self.signatures: dict[tuple[int, int], set[str]] = collections.defaultdict(set)
        # The nodes that are known to have seen such a header, and have not lost their disks since.
        self.witnesses: dict[tuple[int, int], set[int]] = collections.defaultdict(set)
        self.twin_until: dict[int, float] = {}
        # When each twin ended, by its validator and its start.
        self.twin_spans: dict[tuple[int, float], float] = {}
        self.first_signed_at: dict[tuple[int, int], float] = {}
        # Whether the twin was the first to sign.
        self.is_twins: dict[tuple[int, int], bool] = {}
        # The turns whose second signature has been judged.
        self.signed_twice: set[tuple[int, int]] = set()
        self.equivocations: list[Record] = []

    def forget_disk(self, number: int, is_safe: bool) -> None:
        for witnesses in self.witnesses.values():
            witnesses.discard(number)
        super().forget_disk(number, is_safe)

    def on_twin_starts(self, record: Record, _: Node) -> None:
        self.twin_until[record["node"]] = math.inf
        self.twin_spans[record["node"], record["t"]] = math.inf

    def on_twin_ends(self, record: Record, _: Node) -> None:
        self.twin_until[record["node"]] = record["t"]
        for twin, ended in self.twin_spans.items():
            if twin[0] == record["node"]:
                self.twin_spans[twin] = min(ended, record["t"])
        for witnesses in self.witnesses.values():
            witnesses.discard(TWIN + record["node"])

    def had_twin(self, number: int, since: float) -> bool:
        return since <= self.twin_until.get(number, -math.inf)

    def owe(
        self, number: int, block: str, why: str, since: float, base: float, *rest: Any, **more: Any
    ) -> None:
        # A certificate names a key, and does not say which of its processes has the chunks.
        if why != "receipt" or not self.had_twin(number, base):
            super().owe(number, block, why, since, base, *rest, **more)

    def losses_since(self, time: float) -> list[Loss]:
        # A twin may confirm a handover, and its disk is then thrown away without a drain.
        until = self.last_safe_at.get(time, self.now)
        spans = self.twin_spans.items()
        twinned = [number for (number, began), ended in spans if began <= until and time <= ended]
        return super().losses_since(time) + [Loss(number, time) for number in twinned]

    def add_signature(self, record: Record, signer: int) -> None:
        turn = signer, record["slot"]
        roots, witnesses = self.signatures[turn], self.witnesses[turn]
        process = record["node"] + TWIN * record.get("is_twin", False)
        self.first_signed_at.setdefault(turn, record.get("t0") or record.get("since") or self.now)
        self.is_twins.setdefault(turn, record.get("is_twin", False))
        if roots and record["root"] not in roots:
            self.signs_again(record, signer, "a key signs two roots for a slot")
        roots.add(record["root"])
        witnesses.update([process], (it for it, _ in record.get("receipts", [])))

    def signs_again(self, record: Record, signer: int, kind: str) -> None:
        turn = signer, record["slot"]
        if turn in self.signed_twice:
            return
        self.signed_twice.add(turn)
        node, validators = self.nodes[signer], set_of(self.sets, record["slot"])
        first_at = self.first_signed_at.get(turn, self.now)
        first_at = min(first_at, node.signed.get(record["slot"], (None, first_at))[1])
        had_twin, has_lost_disk = self.had_twin(signer, first_at), node.disk_since > first_at
        is_twin = record.get("is_twin", False)
        is_other_process = had_twin and self.is_twins.get(turn, is_twin) != is_twin
        is_unseen = all(self.is_follower(it % TWIN) for it in self.witnesses[turn])
        is_sole = validators["members"] == [signer]
        if is_sole and (is_other_process or (has_lost_disk and is_unseen)):
            # Such a key signs with no peer, so nothing outside the first disk knows of it.
            self.counts["second signatures of a set's only validator"] += 1
        elif (had_twin or has_lost_disk) and not self.witnesses[turn]:
            self.fail(record, kind, "no witness is known to be left")
        else:
            self.fail(record, kind)

    def on_equivocation(self, record: Record) -> None:
        """The event may come before the answer of the call that signed, so it is judged last."""
        self.equivocations.append(record)

    def on_end(self, record: Record, _: None) -> None:
        for event in self.equivocations:
            if all(slot != event["slot"] for _, slot in self.signed_twice):
                self.fail(event, "an event is false", "equivocation")

    def on_tempt(self, record: Record, _: Node) -> None:
        """A process was asked to sign new bytes."""
        was_signed = bool(self.signatures[record["node"], record["slot"]])
        self.counts["judged second signatures"] += was_signed and record["status"] != 0
        if record["status"] == 200:
            self.add_signature(record, record["node"])
            self.counts["signatures by twins"] += record["is_twin"]

    def on_publish(self, record: Record, node: Node) -> None:
        if record["status"] == 200:
            self.add_signature(record, record["node"])
        super().on_publish(record, node)

    def on_event(self, record: Record, node: Node) -> None:
        if record["type"] == "announced":
            self.add_signature(record, record["proposer"])
        super().on_event(record, node)
