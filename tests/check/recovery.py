"""Once the faults have ended, every key works again, and has all that was confirmed."""

import math
from collections import defaultdict

from .certificates import certificates

# docs/guarantees.md gives a client that keeps asking its block within so many seconds.
LONGEST_S = 12


def every_key_recovers(history):
    for entry in history.of("recovery"):
        history.tally["recoveries"] += 1
        if entry["unready"]:
            yield entry, "no process of a key is ready"


def _holders(history):
    """For each block, the keys or nodes that confirmed it, and the time before which none had."""
    holders = defaultdict(list)
    for _, certificate, signers in certificates(history):
        root, slot, proposer = (certificate["header"][it] for it in ("root", "slot", "proposer"))
        began = min((it["t"] for it in history.offers[proposer, slot]), default=-math.inf)
        for key in signers:
            nodes = {it["node"] for it in history.of("start") if it["key"] == key}
            holders[root, slot, proposer].append((nodes, began))
    for call in history.successes("supply"):
        holders[call["said"]["root"], call["slot"], None].append(({call["node"]}, call["t"]))
    return holders


def _has(call, audit):
    if call["route"] != "list":
        return call["root"] == audit["root"]
    wanted = audit["root"], audit["proposer"]
    listed = [(it["root"], it["proposer"]) for it in call["said"]["blocks"]]
    return call["slot"] == audit["slot"] and wanted in listed


def _audits(history):
    """Each audit that binds its node, and how long after its start the node was asked with success.
    The one excuse is that every node that confirmed the block has lost a disk since, and that no
    validator has the block."""
    holders, found, keys = _holders(history), defaultdict(list), history.of("schedule")[0]["keys"]
    for call in history.successes("get", "header", "list"):
        found[call["route"], call["root"] or call["slot"]].append(call)
    for audit in history.of("audit"):
        route, block = audit["route_asked"], (audit["root"], audit["slot"], audit["proposer"])
        calls = found[route, audit["slot" if route == "list" else "root"]]
        calls = [it for it in calls if audit["t"] <= it["t"] <= audit["end"] and _has(it, audit)]
        times = [it["t"] for it in calls if it["node"] == audit["node"]]
        is_owed = any(
            all(history.has_kept_its_disk(node, began, audit["end"]) for node in nodes)
            for nodes, began in holders[block]
        )
        if times or is_owed or any(history.key_of(it) in keys for it in calls):
            yield audit, min(times, default=math.inf) - audit["t"]


def confirmed_blocks_outlast_the_faults(history):
    history.tally["audits"] += len(history.of("audit"))
    for audit, took in _audits(history):
        if took < math.inf:
            history.tally[f"audits that found a {audit['route_asked']}"] += 1
        elif not history.is_retained(audit["slot"], audit):
            history.tally["audits that outlasted the retention"] += 1
        else:
            yield audit, "a validator in reach has it, or owes it"


def confirmed_blocks_come_in_time(history):
    limit = LONGEST_S + history.slack_s
    for audit, took in _audits(history):
        if took > limit and history.is_retained(audit["slot"], audit | {"end": audit["t"] + limit}):
            yield audit, f"it took {took:.0f} s"
