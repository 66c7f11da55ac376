"""Headers and lists say what has arrived at a node: all of it, and nothing else."""

from collections import defaultdict

from .contents import roots_and_digests
from .custody import debts_by_root
from .history import process_of
from .signatures import shown_headers


def _omits(call, root, slot, proposer):
    """Whether the reply denies this header. None if the call does not ask about it."""
    said = call["said"]
    if call["route"] == "list":
        listed = said.get("blocks", [])
        return not any(it["root"] == root and proposer in (None, it["proposer"]) for it in listed)
    if call["route"] == "get":
        return call["error"] == "expired"
    if call["slot"] not in (None, slot) or call["query"].get("proposer") not in (None, proposer):
        return None
    return call["status"] == 404 or said["slot"] < slot


def _unconfirmed_offers(history):
    """The digests that may have been signed though their client got no root, by slot."""
    offered = defaultdict(set)
    for call in history.calls("publish", "write_stream"):
        if call.get("sent") and (call["status"] is None or call.get("error") == "not_dispersed"):
            offered[call["slot"]].add(call["sent"])
    return offered


def a_held_header_is_never_omitted(history):
    """A process holds what it has shown. A disk holds the headers of its receipts."""
    shown, owed, signed = defaultdict(dict), defaultdict(list), set()
    for entry, header in sorted(shown_headers(history), key=lambda it: it[0]["end"]):
        named = header["root"], header["slot"], header["proposer"]
        signed.add(named[:2])
        for subject in named[:2]:
            shown[process_of(entry), subject].setdefault(named, entry["end"])
    digests = {root: digest for _, root, digest in roots_and_digests(history)}
    offered = _unconfirmed_offers(history)
    supplied = {it["said"]["root"] for it in history.successes("supply")}
    known = supplied | {root for root, _ in signed}

    def came_with_a_header(debt):
        """A block that was fetched by its root has a receipt, and no header."""
        sent = set() if debt.root in known or history.liars else offered[debt.slot]
        is_offered = digests[debt.root] in sent if debt.root in digests else bool(sent)
        return is_offered or (debt.root, debt.slot) in signed

    for debts in debts_by_root(history).values():
        for debt in filter(came_with_a_header, debts):
            for subject in (debt.root, debt.slot) if debt.chunks and not debt.twins else ():
                owed[debt.node, subject].append(debt)
    for call in history.answers("header", "list", "get"):
        if call["status"] not in (200, 404):
            continue
        subject = call["root"] or call["slot"]
        held = {it for it, at in shown[process_of(call), subject].items() if at < call["t"]}
        debts = [it for it in owed[call["node"], subject] if it.binds(history, call)]
        held |= {(it.root, it.slot, None) for it in debts}
        denials = {it: _omits(call, *it) for it in held if history.is_retained(it[1], call)}
        if call["route"] != "get":
            history.tally["asked for a held header"] += bool(set(denials.values()) - {None})
        if omitted := [it for it, is_denied in denials.items() if is_denied]:
            yield call, f"the node holds {omitted}"


def lists_name_every_proposer(history):
    for call in (it for it in history.answers("list") if it["status"] == 200):
        said, proposers = call["said"], history.proposers(call["slot"])
        named = [*{it["proposer"] for it in said["blocks"]}, *said["unheard"]]
        history.tally["lists"] += 1
        history.tally["lists with unheard"] += bool(said["unheard"])
        # A node that was told no proposer lists a header that over a third of the stake has listed.
        unnamed = (
            [] if said["knows_all_proposers"] else {*named} - {*said["proposers"], *said["unheard"]}
        )
        if sorted(named) != sorted([*said["proposers"], *unnamed]) or said["slot"] != call["slot"]:
            yield call, "it leaves out a proposer, or names one twice"
        elif proposers and (set(named) != proposers or not said["knows_all_proposers"]):
            yield call, f"the roster lists the proposers {proposers}"


def headers_were_asked_for_and_offered(history):
    """A header is the one that the call selects, and a client gave its key those bytes for it."""
    digests = {root: digest for _, root, digest in roots_and_digests(history)}
    for entry, header in shown_headers(history):
        history.tally["headers"] += 1
        offers = history.offers[header["proposer"], header["slot"]]
        sent = {it.get("sent") for it in offers if it["t"] < entry["end"]} - {None}
        proposers = history.proposers(header["slot"])
        # A case that has no `schedule` may publish by programs whose calls are not recorded.
        is_recorded = (sent or proposers) and header["proposer"] not in history.liars
        if is_recorded and (not sent or digests.get(header["root"]) not in (None, *sent)):
            yield entry, f"nobody offered {header}"
        elif proposers and header["proposer"] not in proposers:
            yield entry, "it is out of turn"
        elif entry.get("route") in ("header", "certificate") and history.is_current(entry):
            asked = {**entry, "proposer": entry["query"].get("proposer")}
            if any(asked[it] not in (None, header[it]) for it in ("root", "slot", "proposer")):
                yield entry, "the call selects another header"
