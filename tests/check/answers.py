"""A negative answer is about the node that gives it, and must be true of that node."""

from collections import defaultdict

from .custody import debts_by_root
from .history import process_of
from .signatures import shown_headers


def a_verdict_never_goes_back(history):
    """A process that has called a retained block available or invalid goes on doing so."""
    debts, verdicts, sights = debts_by_root(history), {}, defaultdict(list)
    for entry, header in shown_headers(history):
        sights[header["root"]].append((entry, header["slot"]))
    for entry in history.events("available"):
        if (slot := entry["event"].get("slot")) is not None:
            sights[entry["event"]["root"]].append((entry, slot))

    def is_retained(call):
        """Bytes that are published again stay longer only where the later header has arrived."""
        root, process = call["root"], process_of(call)
        if seen := [(it, slot) for it, slot in sights[root] if it["t"] < call["end"]]:
            own = [slot for it, slot in seen if process_of(it) == process and it["end"] < call["t"]]
            return history.is_retained(max([min(slot for _, slot in seen), *own]), call)
        return any(call["end"] + 1 < debt.until for debt in debts.get(root, []))

    for call in history.answers("get"):
        status = 200 if call["status"] == 206 else call["status"]
        if status in (200, 422):
            first, _ = verdicts.setdefault((process_of(call), call["root"]), (status, call))
            history.tally["verdicts"] += 1
            if first != status:
                yield call, f"this process has answered {first}"
        elif status == 404 and (process_of(call), call["root"]) in verdicts:
            first, earlier = verdicts[process_of(call), call["root"]]
            has_its_disk = history.has_kept_its_disk(call["node"], earlier["t"], call["end"])
            if earlier["end"] < call["t"] and has_its_disk and is_retained(call):
                yield call, f"this process has answered {first}, and the block is retained"


def _has_outlived(history, start, call):
    """Whether the call's slot has passed the retention of this process, while that ran."""
    rules, until = history.rules_of(start), min(history.end_of(start), call["end"])
    return history.highest_slot(rules, until) >= rules.first_slot_without(call["slot"])


def _binds(history, start, call):
    """Whether this process's retention was that of the call's node, or of every validator."""
    if start["node"] == call["node"]:
        return True
    processes = history.processes(0, min(history.end_of(start), call["end"]))
    members = {it["key"] for one in start["sets"] for it in one.get("validators", [])}
    retained = history.rules_of(start).retained
    agreed = {it["key"] for it in processes if history.rules_of(it).retained <= retained}
    return members & {it["key"] for it in processes} <= agreed


def expired_needs_a_named_old_slot(history):
    """A raised retention brings back no slot that has expired under the shorter one. A retention
    that only some peers had shortens no other node's."""
    for call in history.answers():
        if "expired" not in (call.get("error"), call["said"].get("verdict")):
            continue
        history.tally["expired"] += 1
        if call["slot"] is None:
            yield call, "the call names no slot"
        elif not any(
            _has_outlived(history, it, call) and _binds(history, it, call)
            for it in history.processes(0, call["end"])
        ):
            yield call, "the slot is retained"


def abandoned_needs_a_withdrawal_or_another_block(history):
    """A stream is withdrawn if its writer drops it or its node refuses it. A crash is neither."""
    signed = {(it["proposer"], it["slot"]) for _, it in shown_headers(history)}
    stopped = {process_of(it) for it in history.of("stop") if it["signal"] == "SIGTERM"}

    def may_be_withdrawn(stream, by):
        if stream["status"] is not None:
            return stream["status"] != 200 and stream["error"] != "not_dispersed"
        # A node that refuses a stream may reset its connection before the reply is read.
        is_unread = "finished" in stream and history.was_running(stream)
        return stream.get("abandoned", by) < by or is_unread or process_of(stream) in stopped

    for call in (it for it in history.answers("read_stream") if it["status"] == 200):
        history.tally[f"readers told {call['said'].get('verdict')}"] += 1
        if call["said"].get("verdict") != "abandoned":
            continue
        # A case that has no `schedule` may stream by programs whose calls are not recorded.
        offers = history.offers_to(call)
        if offers is None or not (offers or history.of("schedule")):
            continue
        turns = {(history.key_of(it), it["slot"]) for it in offers}
        streams = [it for it in offers if it["route"] == "write_stream"]
        if call["said"]["reason"] == "withdrawn":
            if not any(may_be_withdrawn(it, call["end"]) for it in streams):
                yield call, "no stream of this turn was withdrawn"
        elif not streams or len(offers) < 2 or not turns & signed:
            yield call, "this turn has no stream and other block"


def a_node_that_has_heard_nobody_denies_nothing(history):
    """A process that is cut off from its start is not ready, and may only say "ask again"."""
    for alone in history.of("alone"):
        for call in history.answers("get", "header", "list", "ready", "read_stream"):
            if process_of(call) != process_of(alone) or call["end"] > alone["end"]:
                continue
            history.tally["asked of a node alone"] += call["status"] is not None
            said = call["said"]
            if "missing" in (call.get("error"), said.get("verdict")) or said.get("unheard"):
                yield call, "it has heard no peer since its start"
            elif (call["route"], call["status"]) == ("ready", 200):
                yield call, "it is ready, and has heard no peer since its start"


def refusals_name_their_cause(history):
    for call in history.answers():
        said = call["said"]
        is_read = call["route"] in ("get", "header", "list") and call.get("error") == "catching_up"
        if is_read or call.get("error") == "not_ready":
            history.tally["ask again"] += 1
            if not said.get("reason"):
                yield call, "it gives no reason"
        elif call["status"] == 500:
            yield call, "no route has this status"
