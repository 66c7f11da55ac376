"""Once the faults have ended, every key works again, and has all that was confirmed."""

import math
from collections import defaultdict

from .certificates import certificates
from .history import process_of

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


def _refills(history, nodes, start, end):
    """For each loss of one of these disks: its time, when the node was next ready, and whether a
    drain had called it safe."""
    ready = history.successes("ready")
    for node in nodes:
        for loss in history.disk_losses(node, start, end):
            # A process that runs through the loss may not have noticed it yet.
            later = (it for it in ready if it["node"] == node and it["run"] > loss["run"])
            drains = [
                it
                for it in history.calls("other")
                if it["path"] == "/v1/drain" and process_of(it) == process_of(loss)
            ]
            is_drained = bool(drains) and drains[-1]["said"].get("safe_to_wipe") is True
            yield loss["t"], min((it["t"] for it in later), default=math.inf), is_drained


def _most_at_once(refills):
    """The most keys that were without their data at one time. Each has a list of its refills."""
    times = [lost for key in refills for lost, *_ in key]
    counts = (sum(any(it[0] <= t < it[1] for it in key) for key in refills) for t in times)
    return max(counts, default=0)


def _may_be_lost(history, confirmers, end):
    """True if all that confirmed a block were without their data at once. A drain passes a debt to
    over a third of the validators, so then as many others must have been."""
    refills = [list(_refills(history, nodes, began, end)) for nodes, began in confirmers]
    if _most_at_once(refills) < len(refills):
        return False
    drained = [lost for key in refills for lost, _, is_drained in key[:1] if is_drained]
    if not drained:
        return True
    keys, by_key = history.of("schedule")[0]["keys"], defaultdict(set)
    for start in history.of("start"):
        by_key[start["key"]].add(start["node"])
    others = [_refills(history, by_key[key], min(drained), end) for key in keys]
    undrained = [[it for it in key if not it[2]] for key in others]
    return 3 * _most_at_once(undrained) > len(keys)


def _audits(history):
    """Each audit that binds its node, and how long after its start the node was asked with success.
    The one excuse is that no validator has the block, and that all who confirmed it have lost their
    disks at once, or a page of it. Losses with a refill or a drain between them excuse nothing."""
    if not history.of("audit"):
        return
    holders, found, keys = _holders(history), defaultdict(list), history.of("schedule")[0]["keys"]
    for call in history.successes("get", "header", "list"):
        found[call["route"], call["root"] or call["slot"]].append(call)
    excused = defaultdict(set)
    for audit in history.of("audit"):
        route, block = audit["route_asked"], (audit["root"], audit["slot"], audit["proposer"])
        calls = found[route, audit["slot" if route == "list" else "root"]]
        calls = [it for it in calls if audit["t"] <= it["t"] <= audit["end"] and _has(it, audit)]
        times = [it["t"] for it in calls if it["node"] == audit["node"]]
        if not times and not any(history.key_of(it) in keys for it in calls):
            sound = [
                (nodes, began)
                for nodes, began in holders[block]
                if not any(
                    history.is_excused_by_damage(excused, node, block[0], began, audit["end"])
                    for node in nodes
                )
            ]
            if _may_be_lost(history, sound, audit["end"]):
                continue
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
