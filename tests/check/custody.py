"""What a node has confirmed, it serves for the retention, with no help from peers."""

import math
from collections import defaultdict
from typing import NamedTuple

from .certificates import certificates
from .history import Rules, process_of

# A node whose disk is sound may say "ask again" about a debt for so long.
PATIENCE_S = 12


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
    # The other nodes that ran the key at that time. Any one of them may have signed the receipt.
    twins: frozenset = frozenset()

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

    def is_due(self, history, call):
        """Whether nothing kept the call's process from reading these chunks."""
        return (
            not self.twins
            and history.was_running(call)
            and not history.damaged_pages(self.node, self.began, call["end"])
            and not history.had_a_disk_fault(self.node, call["t"], call["end"])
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

    def debts(key, header, chunks, seen_at, is_whole, by=None):
        began, slot = first_sent.get(header["slot"], -math.inf), header["slot"] or 0
        starts = [it for it in history.processes(began, seen_at) if it["key"] == key]
        nodes = {it["node"] for it in starts if by in (None, it["node"])}
        for node in nodes:
            own = [it for it in starts if it["node"] == node]
            rules = min(map(history.rules_of, own), key=lambda it: it.retained)
            first = max(began, own[0]["t"])
            until = -math.inf if rules.expires_by_slots_alone else first + rules.retention_s
            about = header["root"], first, seen_at, rules, slot, until, chunks, is_whole
            yield Debt(node, *about, frozenset(nodes - {node}))

    for call, certificate, signers in certificates(history):
        chunks = {it["signer"]: _chunks(it) for it in certificate.get("receipts", [])}
        for key in signers - history.liars:
            yield from debts(key, certificate["header"], chunks.get(key, set()), call["end"], True)
    for entry in history.events("custody"):
        if (receipt := entry["event"].get("receipt")) and process_of(entry) in history.starts:
            key, chunks = history.key_of(entry), _chunks(receipt)
            yield from debts(key, entry["event"], chunks, entry["t"], False, by=entry["node"])


def debts_by_root(history):
    debts = defaultdict(list)
    for debt in (*_supplies(history), *_receipts(history)):
        debts[debt.root].append(debt)
    return debts


def confirmed_data_is_served(history):
    """A node may say "ask again", but never that it lacks what it owes. A damaged page costs one
    block at most. A receipt of a key with several nodes is broken once all have denied it."""
    debts, excused, deniers = debts_by_root(history), defaultdict(set), defaultdict(set)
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
                receipt = debt.root, debt.since, debt.twins | {debt.node}
                deniers[receipt].add(debt.node)
                if not debt.twins <= deniers[receipt]:
                    continue
                yield (
                    call,
                    f"the node confirmed this block at {debt.since:.3f}, in slot {debt.slot}",
                )
                break


def a_sound_disk_does_not_keep_refusing(history):
    """A process that can read its disk does not say only "ask again" about a debt."""
    debts, refusals = debts_by_root(history), {}
    for call in history.answers("get", "chunk", "custody"):
        asking = process_of(call), call["root"], call["route"]
        owed = [
            debt
            for debt in (debts.get(call["root"], []) if call["status"] == 503 else [])
            if debt.binds(history, call)
            and (call["route"] != "get" or debt.is_whole)
            and (call["route"] != "chunk" or call["index"] in (debt.chunks or {0}))
        ]
        if not owed:
            refusals.pop(asking, None)
            continue
        history.tally["debts refused"] += 1
        first, last = refusals.get(asking, (call, call))
        spell = call | {"t": first["t"]}
        # Two refusals that are far apart do not show that it refused in between.
        is_unbroken = call["t"] - last["end"] < PATIENCE_S / 2
        if not is_unbroken or not any(debt.is_due(history, spell) for debt in owed):
            first = call
        refusals[asking] = first, call
        if call["t"] - first["end"] > PATIENCE_S + history.slack_s:
            yield call, f"it has refused what it owes since {first['t']:.3f}"
