"""A certificate shows that validators with over a third of the stake hold a block."""

from collections import defaultdict

from .history import process_of


def _first_slot(validators):
    return validators.get("first_slot") or 0


def _stakes(validators):
    return tuple((it["key"], it["stake"]) for it in validators.get("validators", []))


def _begun(history, slot):
    return [(entry, it) for entry, it in history.sets if _first_slot(it) <= slot]


def _own_first_slot(history, call, slot):
    """That of the latest set up to this slot which the call's process surely had, or else -1.
    A reload may withdraw a set."""
    process = process_of(call)
    reloads = [it for it in history.of("reload") if process_of(it) == process]
    since = max((it["t"] for it in reloads if it["t"] < call["end"]), default=0)
    own = [
        _first_slot(it)
        for entry, it in _begun(history, slot)
        if process_of(entry) == process
        and since <= entry["t"] <= entry["end"] < call["t"]
        and entry["kind"] != "reload"
        and entry.get("status", 204) == 204
    ]
    return max(own, default=-1)


def _possible_stakes(history, call, slot):
    """Those of each set by which the call's process may judge this slot: any that a node was given,
    unless this process had a later one."""
    latest = _own_first_slot(history, call, slot)
    return {_stakes(it) for _, it in _begun(history, slot) if _first_slot(it) >= latest}


def _has_the_slots_set(history, call, slot):
    """Whether the call's process had the slot's set, and no other has taken that one's place."""
    begun = [it for _, it in _begun(history, slot)]
    first = max(map(_first_slot, begun), default=0)
    drafts = {str(it.get("validators")) for it in begun if _first_slot(it) == first}
    is_own = _own_first_slot(history, call, slot) == first
    return is_own and len(drafts) == 1 and not _is_withdrawn(history, first, call["end"])


def _is_withdrawn(history, first, by):
    """Whether a node has been given a roster that goes on with an earlier set in place of this."""
    filed = defaultdict(set)
    for entry in sorted(history.of("start", "reload"), key=lambda it: it["t"]):
        firsts = {_first_slot(it) for it in entry.get("sets", [])}
        is_dropped = first in filed[entry["node"]] - firsts and min(firsts, default=first) < first
        if is_dropped and entry["t"] < by:
            return True
        filed[entry["node"]] |= firsts
    return False


def _signers(certificate, stakes):
    if "receipts" in certificate:
        return {it["signer"] for it in certificate["receipts"]}
    bits = int.from_bytes(bytes.fromhex(certificate["aggregate"]["signers"]), "little")
    return {key for nth, (key, _) in enumerate(stakes) if bits >> nth & 1}


def _made(history):
    for call in history.successes("publish", "write_stream", "certificate"):
        certificate = call["said"].get("certificate") or call["said"]
        if "receipts" in certificate or "aggregate" in certificate:
            yield call, certificate


def certificates(history):
    """Each one with its call, and with the keys that have surely signed it."""
    for call, certificate in _made(history):
        sets = [()]
        if "aggregate" in certificate:
            sets = _possible_stakes(history, call, certificate["header"]["slot"]) or sets
        yield call, certificate, set.intersection(*(_signers(certificate, it) for it in sets))


def _has_a_third(certificate, stakes):
    signers = _signers(certificate, stakes) - {certificate["header"]["proposer"]}
    return 3 * sum(it for key, it in stakes if key in signers) > sum(it for _, it in stakes)


def _may_doubt_its_set(history, call):
    """A node trusts a set that has no last slot only once peers have named it to this process.
    They name no set that has expired."""
    start, slot = history.starts[call["node"], call["run"]], call["asked"]["header"]["slot"]
    given = [it["asked"] for it in history.calls("give") if it["status"] == 204 and "asked" in it]
    sets = {_first_slot(it): it for it in start["sets"] + given}
    next_first = min((first for first in sets if first > slot), default=None)
    own = sets.get(max((first for first in sets if first <= slot), default=None), {})
    has_expired = next_first is not None and not history.is_retained(next_first - 1, start)
    return bool(given) and has_expired and own.get("last_slot") is None


def certificates_have_a_third_and_verify(history):
    """Where sets differ, a refusal is excused if the node or the maker lacks the slot's set."""
    made = []
    for call, certificate in _made(history):
        history.tally["certificates"] += 1
        made.append((call, certificate))
        sets = _possible_stakes(history, call, certificate["header"]["slot"])
        if not any(_has_a_third(certificate, it) for it in sets):
            yield call, "its signers hold a third at most"
    has_one_set = len({str(it.get("validators")) for _, it in history.sets}) == 1
    for call in history.answers("verify"):
        history.tally["verified"] += call["status"] == 200
        if call["status"] in (None, 200, 429, 503) or call["query"]:
            continue
        if not (makers := [maker for maker, it in made if it == call.get("asked")]):
            continue
        slot = call["asked"]["header"]["slot"]
        if not has_one_set and not (
            _has_the_slots_set(history, call, slot)
            and any(_has_the_slots_set(history, it, slot) for it in makers)
        ):
            continue
        if call["error"] != "no_validator_set" or not _may_doubt_its_set(history, call):
            yield call, "a node has made this certificate"
