"""A key signs one block for a slot."""

from collections import defaultdict

from .contents import roots_and_digests
from .history import process_of


def shown_headers(history):
    """Every sight of a signed header: the entry, and an object with its proposer, slot and root."""
    for call in history.successes("publish", "write_stream"):
        yield call, {**call["said"], "proposer": history.key_of(call)}
    for call in history.successes("header"):
        yield call, call["said"]
    for call in history.successes("certificate"):
        if "header" in call["said"]:
            yield call, call["said"]["header"]
    for call in history.successes("list"):
        for listed in call["said"]["blocks"]:
            yield call, {**listed, "slot": call["slot"]}
    for entry in history.events("announced"):
        yield entry, entry["event"]
    for entry in history.of("feed"):
        if entry["line"]["type"] == "block":
            yield entry, entry["line"]


def one_block_for_a_key_and_slot(history):
    """A publish that gave up waiting for receipts has signed too, and names no root."""
    digests = {root: digest for _, root, digest in roots_and_digests(history)}
    signed_roots, signed_digests = defaultdict(set), defaultdict(set)
    for entry, header in shown_headers(history):
        if header["proposer"] in history.liars:
            continue
        turn = header["proposer"], header["slot"]
        signed_roots[turn].add(header["root"])
        signed_digests[turn] |= {digests.get(header["root"])} - {None}
        if len(signed_roots[turn]) > 1 or header.get("equivocated"):
            yield entry, f"slot {header['slot']} is signed twice: {sorted(signed_roots[turn])}"
    for turn in signed_roots:
        processes = {process_of(it) for it in history.offers[turn] if it["status"]}
        history.tally["signed turns"] += 1
        history.tally["signed turns offered to several processes"] += len(processes) > 1
    for call in history.calls("publish", "write_stream"):
        if call.get("error") == "not_dispersed" and "sent" in call:
            turn = history.key_of(call), call["slot"]
            signed_digests[turn].add(call["sent"])
            if len(signed_digests[turn]) > 1:
                yield call, f"slot {call['slot']} is signed for other bytes too"
    for entry in history.events("equivocation"):
        if not any(key in str(entry["event"]) for key in history.liars):
            yield entry, "a node has two headers of one key and slot"
