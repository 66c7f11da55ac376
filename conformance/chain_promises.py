"""Checks of what a chain is promised beyond the five: old blocks, followers, explanations, rosters."""

import math
import re
from collections import defaultdict

from promises import MEND_S, answered, judged_askings, promise
from tamper import FORGERIES

# docs/embedding.md: a node reports so many wanted roots in a second, and holds so many supplied blocks.
WANTED_PER_S = 16
SUPPLIED_PER_SLOT, SUPPLIED_MOST = 4, 4096
# A node is told of a slot a little after the record has it.
TOLD_S = 2


def _slot_given(get):
    return (match := re.search(r"slot=(\d+)", get["path"])) and int(match[1])


def _is_expired(get):
    return get["status"] == 404 and get["json"]["error"] == "expired"


@promise("10a")
def expired_is_true(h):
    """A node says expired only to a get that names a slot which is past retention."""
    for e in h.all("get"):
        if e["status"] == 404 and "liars" not in h.facts:
            slot = _slot_given(e)
            yield not _is_expired(e) or (slot is not None and h.is_past(slot, e["t"])), e


@promise("10b", timing=True)
def expired_is_said(h):
    """It says so if it is given the slot, even when it is far behind."""
    for e in h.all("get"):
        slot, told = _slot_given(e), e["began"] - TOLD_S
        if e["status"] == 404 and (e.get("far_behind") or h.live(e["node"], told, e["t"])):
            if slot is not None and h.is_past(slot, told):
                yield _is_expired(e), e


@promise("10c")
def supplies(h):
    """Supplying answers with the root, and a node takes no more blocks than its limit."""
    limit, taken = min(SUPPLIED_PER_SLOT * h.retention, SUPPLIED_MOST), defaultdict(set)
    for e in h.ok("supply"):
        roots = taken[e["node"], h.slot_at(e["t"])]
        roots.add(e["json"]["root"])
        yield e["json"]["root"] == h.root_of(e["sent"]) and len(roots) <= limit, e


def _keeps_supplied(h, supply, start, end):
    node = supply["node"]
    return (
        supply["t"] <= start
        and h.live(node, start, end)
        and h.retains(supply.get("in_slot") or h.slot_at(supply["began"] - TOLD_S), end)
        and not h.damage(node, supply["began"], end)
    )


@promise("10d", timing=True)
def supplied_is_served(h):
    """A supplied block is served for the retention, across kills, like any other."""
    supplied = defaultdict(list)
    for e in h.ok("supply"):
        supplied[e["json"]["root"]].append(e)
    for run, root, start, end in judged_askings(h, h.nodes):
        if any(_keeps_supplied(h, e, start, end) for e in supplied[root]):
            yield answered(run, 200), {**run[-1], "asking_since": start}


@promise("10e", timing=True)
def wanted_is_supplied(h):
    """While a live node's chain has an expired block, asking for 30 s gets it."""
    stored = {root: e["t"] for e in h.all("store") for root in e["roots"]}
    for run, root, start, end in judged_askings(h, {*h.nodes, *h.upstreams}, MEND_S):
        # A follower reaches only its upstreams' chains.
        reached = set(h.upstreams.get(run[0]["node"], h.nodes)) - {run[0]["node"]}
        others = reached & set(h.facts.get("archives", ()))
        is_old = stored.get(root, math.inf) <= start and not h.retains(h.slot[root], start)
        if is_old and any(h.live(node, start, end) for node in others):
            yield answered(run, 200, MEND_S), {**run[-1], "asking_since": start}


@promise("10f", timing=True)
def wanted_is_bounded(h):
    """A node reports 16 wanted roots a second at most. A second is allowed for late reading."""
    times = defaultdict(list)
    for e in h.all("wanted event"):
        times[e["node"]].append(e["t"])
    for node, all_times in times.items():
        most = max(sum(start <= t < start + 4 for t in all_times) for start in all_times)
        yield most <= 5 * WANTED_PER_S, {"node": node, "in_4_s": most}


@promise("11a", timing=True)
def followers_get_blocks(h):
    """A follower that asks for 30 s gets any verdict that a working upstream has, at any depth."""
    had = defaultdict(list)
    for e in h.all("get"):
        if e["status"] in (200, 422):
            had[e["node"], e["root"]].append(e["t"])

    def has(node, root, start, end):
        if any(t <= end and h.live(node, min(t, start), end) for t in had[node, root]):
            return True
        if not h.live(node, start, end):
            return False
        upstreams = h.upstreams.get(node, ())
        return any(has(upstream, root, start, end) for upstream in upstreams)

    served = set(h.upstreams) - set(h.facts.get("unlisted", ()))
    for run, root, start, end in judged_askings(h, served, MEND_S):
        upstreams = h.upstreams[run[0]["node"]]
        if h.retains(h.slot[root], end) and any(has(u, root, start, end) for u in upstreams):
            verdict = 422 if h.proposer_is("inconsistent", root) else 200
            yield answered(run, verdict, MEND_S), {**run[-1], "asking_since": start}


@promise("11b")
def followers_count_for_nothing(h):
    """A follower gives no receipt, and one that nobody has listed gets nothing."""
    for e in h.all("event"):
        if e["node"] in h.upstreams:
            yield e["event"]["type"] != "custody", e
    for e in h.all("get"):
        if e["node"] in h.facts.get("unlisted", ()):
            yield e["status"] != 200, e


@promise("12a")
def explanations(h):
    """An explanation has the block's own root, length and proposer, and the verdict that was given."""
    had = {(e["node"], e["root"]): e["t"] for e in reversed(h.ok("get"))}
    for e in h.ok("explain"):
        since = had.get((e["node"], e["of"]), math.inf)
        if since <= e["began"] and h.live(e["node"], since, e["t"]) and "/blocks/" in e["path"]:
            yield any(story["state"] == "available" for story in e["json"]), e
        for story in e["json"]:
            proposer = h.roster.proposer(story["slot"])
            if story["slot"] == h.slot[e["of"]]:
                facts = story["root"], story["block_bytes"], story["proposer"]
                yield facts == (e["of"], h.length[e["of"]], h.roster.keys[proposer]), e


@promise("13a", timing=True)
def rosters_are_compared(h):
    """A node is not ready if most of the stake goes by another set. A third cannot make it so."""
    for e in h.ok("status"):
        if "outvoted" in e:
            ready = e["json"]["ready"]
            is_right = e["json"]["peer_rosters"]["outvoted"] == e["outvoted"]
            yield is_right and e.get("ready", ready) == ready, e


def _never(h, case):
    next(e for e in h.all("get") if e["t"] == case["t"]).update(status=500)


def _expired_at_once(_, e):
    e.update(path=e["path"].partition("&")[0] + f"&slot={2**62}", json={"error": "expired"})


def _wanted_at_once(_, case):
    event = {"type": "wanted", "root": "00" * 32}
    return [{"kind": "event", "t": 0, "node": case["node"], "event": event}] * 81


def _receipt_of_follower(h, _):
    next(e for e in h.all("event") if e["node"] in h.upstreams)["event"].update(
        h.all("custody event")[0]["event"]
    )


FORGERIES.update(
    {
        "10a": _expired_at_once,
        "10b": lambda h, e: e["json"].update(error="missing"),
        "10c": lambda h, e: e["json"].update(root="00" * 32),
        "10d": _never,
        "10e": _never,
        "10f": _wanted_at_once,
        "11a": _never,
        "11b": _receipt_of_follower,
        "12a": lambda h, e: e["json"][0].update(block_bytes=-1, state="missing"),
        "13a": lambda h, e: e["json"]["peer_rosters"].update(outvoted=not e["outvoted"]),
    }
)
