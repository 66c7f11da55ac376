"""Once the faults have ended, every key works again, and has all that was confirmed."""

import math
from collections import defaultdict

from .certificates import certificates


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


def confirmed_blocks_outlast_the_faults(history):
    """The one excuse is that every node that confirmed the block has lost a disk since."""
    holders, found = _holders(history), defaultdict(list)
    for call in history.successes("get", "header", "list"):
        found[call["node"], call["route"], call["root"] or call["slot"]].append(call)
    for audit in history.of("audit"):
        route, block = audit["route_asked"], (audit["root"], audit["slot"], audit["proposer"])
        calls = found[audit["node"], route, audit["slot" if route == "list" else "root"]]
        history.tally[f"audited {route}s"] += 1
        if any(audit["t"] <= it["t"] <= audit["end"] and _has(it, audit) for it in calls):
            continue
        if not history.is_retained(audit["slot"], audit):
            history.tally["audits that outlasted the retention"] += 1
        elif any(
            all(history.has_kept_its_disk(node, began, audit["end"]) for node in nodes)
            for nodes, began in holders[block]
        ):
            yield audit, "a node that confirmed it has its disk, and is in reach"
        else:
            history.tally["audits excused by lost disks"] += 1
