"""A certificate shows that validators with over a third of the stake hold a block."""


def certificates(history):
    """Each one with its call, and with its signers' keys."""
    keys = history.of("schedule")[0]["keys"]
    for call in history.successes("publish", "write_stream", "certificate"):
        certificate = call["said"].get("certificate") or call["said"]
        if "receipts" in certificate:
            yield call, certificate, {it["signer"] for it in certificate["receipts"]}
        elif "aggregate" in certificate:
            bits = int.from_bytes(bytes.fromhex(certificate["aggregate"]["signers"]), "little")
            yield call, certificate, {key for nth, key in enumerate(keys) if bits >> nth & 1}


def _may_doubt_its_set(history, call):
    """A node trusts a set that has no last slot only once peers have named it to this process.
    They name no set that has expired."""
    start, slot = history.starts[call["node"], call["run"]], call["asked"]["header"]["slot"]
    given = [it["asked"] for it in history.calls("give") if it["status"] == 204 and "asked" in it]
    sets = {it["first_slot"] or 0: it for it in start["sets"] + given}
    next_first = min((first for first in sets if first > slot), default=None)
    own = sets.get(max((first for first in sets if first <= slot), default=None), {})
    has_expired = next_first is not None and not history.is_retained(next_first - 1, start)
    return bool(given) and has_expired and own.get("last_slot") is None


def certificates_have_a_third_and_verify(history):
    keys = set(history.of("schedule")[0]["keys"])
    for call, certificate, signers in certificates(history):
        history.tally["certificates"] += 1
        if 3 * len(signers & keys - {certificate["header"]["proposer"]}) <= len(keys):
            yield call, "its signers hold a third at most"
    for call in history.answers("verify"):
        history.tally["verified"] += call["status"] == 200
        if call.get("error") == "no_validator_set" and _may_doubt_its_set(history, call):
            continue
        if call["status"] not in (None, 200, 429, 503):
            yield call, "a node has made this certificate"
