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


def certificates_have_a_third_and_verify(history):
    keys = set(history.of("schedule")[0]["keys"])
    for call, certificate, signers in certificates(history):
        history.tally["certificates"] += 1
        if 3 * len(signers & keys - {certificate["header"]["proposer"]}) <= len(keys):
            yield call, "its signers hold a third at most"
    sets_change = any(it["path"] == "/v1/epochs" and "asked" in it for it in history.of("call"))
    for call in history.answers("verify"):
        history.tally["verified"] += call["status"] == 200
        if sets_change and call.get("error") == "no_validator_set":
            # A node need not have a set that had expired before it started.
            start = history.starts[call["node"], call["run"]]
            if not history.is_retained(call["asked"]["header"]["slot"], start):
                continue
        if call["status"] not in (None, 200, 429, 503):
            yield call, "a node has made this certificate"
