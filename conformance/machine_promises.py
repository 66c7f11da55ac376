"""Checks, and their forgeries, that a run on separate machines adds to those in `promises`."""

import math
from collections import defaultdict

from promises import p99, promise
from tamper import FORGERIES

# docs/scenarios.md: a pair counts if its validator is live from 6 s before a publish to 4 s after.
BEFORE_S, AFTER_S = 6, 4
DEADLINE_S = 2
# How long a disk that has been filled or mended may take to show it.
SETTLE_S = 10


def delivery_times(h):
    """Seconds from the start of publishing. Unlike a trial, the load also uses cut-off proposers."""
    arrived = defaultdict(lambda: math.inf)
    for e in h.ok("get"):
        arrived[e["node"], e["root"]] = min(e["t"], arrived[e["node"], e["root"]])
    firsts = {e["json"]["root"]: e for e in reversed(h.ok("publish"))}
    end = max(e["t"] for e in h.all("get"))
    return sorted(
        arrived[node, root] - e["began"]
        for root, e in firsts.items()
        for span in [(e["began"] - BEFORE_S, e["began"] + AFTER_S)]
        if span[1] < end and h.live(e["node"], *span)
        for node in h.nodes
        if node != e["node"] and h.live(node, *span)
    )


@promise("M1", timing=True)
def on_time_under_faults(h):
    """Live validators have a live proposer's block within 2 s, at p99."""
    if times := delivery_times(h):
        yield p99(times) <= DEADLINE_S, {"p99_s": p99(times), "pairs": len(times)}


@promise("M2", timing=True)
def live_proposers_publish(h):
    """A live proposer's block is accepted, and dispersed."""
    for e in h.all("publish"):
        if h.live(e["node"], e["began"] - BEFORE_S, e["t"] + AFTER_S):
            yield e["status"] == 200, e


@promise("M3")
def custody_survives_alone(h):
    """After power loss, a node with no link to any peer serves every chunk that it acknowledged."""
    for e in h.all("read back"):
        node, served = e["node"], defaultdict(set)
        chunks, statuses = (
            [c for c in h.ok(route) if c["node"] == node and e["began"] <= c["t"] <= e["t"]]
            for route in ("chunk", "status")
        )
        for c in chunks:
            served[c["root"]].add(c["index"])
        alone = bool(statuses) and not any(s["json"]["peers"] for s in statuses)
        for root in h.slot:
            if owed := h.owed(node, root, e["began"], e["t"]):
                lost = len(owed - served[root])
                case = {"root": root, "owed": len(owed), "lost": lost, "alone": alone, **e}
                yield alone and not lost, case


@promise("M4")
def full_disk_shows_and_mends(h):
    """A full disk shows in the status and stops receipts. Once it has room, they resume."""
    for filled in h.all("disk filled"):
        node = filled["node"]
        mended = next(e for e in h.all("disk mended") if e["node"] == node and e["t"] > filled["t"])
        start, end = filled["t"] + SETTLE_S, mended["t"]
        for e in h.ok("status"):
            if e["node"] == node and start < e["t"] < end:
                yield bool(e["json"]["store"]["fault"]), e
        receipts = [e["t"] for e in h.all("custody event") if e["node"] == node]
        yield not any(start < t < end for t in receipts), filled
        yield any(end < t < end + SETTLE_S for t in receipts), mended


def _lose_a_root(h, case):
    for e in h.ok("chunk"):
        if e["root"] == case["root"]:
            e["status"] = 404


FORGERIES.update(
    M1=FORGERIES["2a"],
    M2=lambda h, e: e.update(status=503),
    M3=_lose_a_root,
    M4=lambda h, e: e["json"]["store"].update(fault=None),
)
