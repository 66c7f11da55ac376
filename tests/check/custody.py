"""What a node has confirmed, it serves for the retention, with no help from peers."""

import math
from collections import defaultdict
from typing import NamedTuple

from .history import Rules, process_of


class Debt(NamedTuple):
    """A node's promise to keep chunks of a block. It wrote them between `began` and `since`."""

    node: int
    root: str
    began: float
    since: float
    rules: Rules  # A later start with a shorter retention does not shorten a debt.
    slot: int
    until: float  # It lasts at least until this time, whatever the slot is.
    chunks: set
    is_whole: bool

    def is_retained(self, history, time):
        # The last slot and second are left out, since a call takes time to reach its node.
        slot = history.highest_slot(self.rules, time) + 1
        return time + 1 < self.until or slot < self.rules.first_slot_without(self.slot)

    def binds(self, history, call):
        return (
            self.node == call["node"]
            and self.since <= call["t"]
            and self.is_retained(history, call["end"])
            and not history.disk_losses(self.node, self.began, call["end"])
        )


def _chunks(receipt):
    return {index for start, end in receipt["chunks"] for index in range(start, end)}


def _supplies(history):
    told = defaultdict(list)
    for call in history.calls("advance"):
        if call["status"] == 204:
            told[process_of(call)].append(call)
    is_skewed = {it["node"] for it in history.of("skew")}
    for call in history.successes("supply"):
        rules, node = history.rules_of(call), call["node"]
        slots = [it["slot"] for it in told[process_of(call)] if it["end"] <= call["t"]]
        by_clock = 0 if node in is_skewed else rules.slot_by_clock(call["t"])
        slot, until = max([call["slot"] or 0, by_clock, *slots]), call["t"] + rules.retention_s
        yield Debt(
            node, call["said"]["root"], call["t"], call["end"], rules, slot, until, set(), True
        )


def _receipts(history):
    """A receipt may be older than the call that shows it, but not than its slot's first publish."""
    first_sent = {}
    for call in sorted(history.calls("publish", "write_stream"), key=lambda it: it["t"]):
        first_sent.setdefault(call["slot"], call["t"])

    def debt(node, root, slot, receipt, seen_at, is_whole):
        began = first_sent.get(slot, -math.inf)
        if rules := history.rules_at(node, began):
            until = -math.inf if rules.expires_by_slots_alone else began + rules.retention_s
            yield Debt(node, root, began, seen_at, rules, slot, until, _chunks(receipt), is_whole)

    for call in history.successes("publish", "write_stream", "certificate"):
        certificate = call["said"].get("certificate") or call["said"]
        for receipt in certificate.get("receipts", []):
            header, node = certificate["header"], history.only_node_with(receipt["signer"])
            yield from debt(node, header["root"], header["slot"], receipt, call["end"], True)
    for entry in history.events("custody"):
        if receipt := (event := entry["event"]).get("receipt"):
            yield from debt(entry["node"], event["root"], event["slot"], receipt, entry["t"], False)


def debts_by_root(history):
    debts = defaultdict(list)
    for debt in (*_supplies(history), *_receipts(history)):
        debts[debt.root].append(debt)
    return debts


def confirmed_data_is_served(history):
    """A node may say "ask again", but never that it lacks what it owes. A damaged page costs one
    block at most."""
    debts, excused = debts_by_root(history), defaultdict(set)
    for call in sorted(history.answers("get", "chunk", "custody"), key=lambda it: it["end"]):
        history.tally["asked of a debtor"] += any(
            debt.binds(history, call) for debt in debts.get(call["root"], [])
        )
        if call["status"] != 404 and (call["route"], call["status"]) != ("custody", 200):
            continue
        listed = set(call["said"].get("chunks", []))
        for debt in debts.get(call["root"], []):
            is_denied = {
                "get": debt.is_whole,
                "chunk": call["index"] in debt.chunks,
                "custody": not listed or not debt.chunks <= listed,
            }[call["route"]]
            if is_denied and debt.binds(history, call):
                if history.is_excused_by_damage(
                    excused, debt.node, debt.root, debt.began, call["end"]
                ):
                    continue
                yield (
                    call,
                    f"the node confirmed this block at {debt.since:.3f}, in slot {debt.slot}",
                )
                break
