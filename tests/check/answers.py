"""A negative answer is about the node that gives it, and must be true of that node."""

from .custody import debts_by_root
from .history import process_of


def a_verdict_never_goes_back(history):
    """A process that has called a retained block available or invalid goes on doing so."""
    debts, verdicts, slots = debts_by_root(history), {}, {}
    for call in history.successes("publish", "write_stream"):
        slots[call["said"]["root"]] = max(call["slot"], slots.get(call["said"]["root"], 0))
    for entry in history.events("announced"):
        slots.setdefault(entry["event"]["root"], entry["event"]["slot"])

    def is_retained(call):
        root, rules = call["root"], history.rules_of(call)
        if root in slots:
            slot = history.highest_slot(rules, call["end"]) + 1
            return slot < rules.first_slot_without(slots[root])
        return any(call["end"] + 1 < debt.until for debt in debts.get(root, []))

    for call in history.answers("get"):
        status = 200 if call["status"] == 206 else call["status"]
        if status in (200, 422):
            first, _ = verdicts.setdefault((process_of(call), call["root"]), (status, call))
            if first != status:
                yield call, f"this process has answered {first}"
        elif status == 404 and (process_of(call), call["root"]) in verdicts:
            first, earlier = verdicts[process_of(call), call["root"]]
            has_its_disk = history.has_kept_its_disk(call["node"], earlier["t"], call["end"])
            if earlier["end"] < call["t"] and has_its_disk and is_retained(call):
                yield call, f"this process has answered {first}, and the block is retained"


def expired_needs_a_named_old_slot(history):
    for call in history.answers():
        if "expired" not in (call.get("error"), call["said"].get("verdict")):
            continue
        rules = history.rules_of(call)
        if call["slot"] is None:
            yield call, "the call names no slot"
        elif history.highest_slot(rules, call["end"]) < rules.first_slot_without(call["slot"]):
            yield call, "the slot is retained"
