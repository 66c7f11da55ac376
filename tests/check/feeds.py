"""After a cursor, the feed gives each block once, or says why it cannot. See docs/feed.md."""

import math
from collections import defaultdict

# A node that is ready for this long has heard of every certified block, and could have fetched it.
CALM_S = 8


def _passes(history):
    passes = defaultdict(list)
    for entry in history.of("feed"):
        passes[entry["pass"]].append(entry)
    return passes


def _name(it):
    return it["root"], it["slot"], it["proposer"]


def the_feed_gives_a_block_once_and_in_order(history):
    for entries in _passes(history).values():
        given, highest = set(), 0
        for entry in (it for it in entries if it["line"]["type"] == "block"):
            line = entry["line"]
            history.tally["feed: late blocks" if line["late"] else "feed: blocks in order"] += 1
            offers = history.offers[line["proposer"], line["slot"]]
            if _name(line) in given:
                yield entry, "this pass has had the block"
            elif line["slot"] < highest and not line["late"]:
                yield entry, f"it follows slot {highest}, and is not marked late"
            elif line["got"] not in {it.get("sent", line["got"]) for it in offers}:
                yield entry, "nobody offered these bytes for that slot"
            given.add(_name(line))
            highest = max(highest, line["slot"])


def a_cursor_names_one_place(history):
    """Whoever reads on from a cursor gets the same line, unless the disk has lost that line."""
    lines = {}
    for entry in history.of("feed"):
        line = entry["line"]
        if line["type"] in ("block", "gap", "outage"):
            history.tally[f"feed: {line['type']} {line.get('reason', '')}".strip()] += 1
            about = [line.get(it) for it in ("root", "slot", "proposer", "first_slot")]
            first, said = lines.setdefault((entry["node"], entry["after"]), (entry, about))
            if said != about and history.has_kept_its_disk(entry["node"], first["t"], entry["t"]):
                yield entry, f"this cursor was followed by {first['line']}"


def a_cursor_is_refused_only_for_a_cause(history):
    """Damage to the files of a running process may show only at the next start."""
    for entries in _passes(history).values():
        entry, slots = entries[-1], [it["line"].get("slot", 0) for it in entries]
        error = entry["line"].get("error")
        if error == "cursor_unknown":
            history.tally["feed: unknown cursors"] += 1
            began = history.starts[entry["node"], entries[0]["run"]]["t"]
            if history.has_kept_its_disk(entry["node"], began, entry["t"]):
                yield entry, "the node has kept its disk"
        elif error == "cursor_expired":
            history.tally["feed: expired cursors"] += 1
            if entry["after"] is None:
                yield entry, "the reader gave no cursor"
            elif history.is_retained(max(slots), entry | {"end": entry["t"]}):
                yield entry, f"slot {max(slots)} is retained"


def _calm_spells(history, audit):
    """The times in which the node has said nothing but that it is ready, on its present disk.
    Each is a list of its answers."""
    spells = [[]]
    for call in (it for it in history.calls("ready") if it["node"] == audit["node"]):
        is_calm = call["status"] == 200 and call["end"] <= audit["t"]
        last = spells[-1][-1] if spells[-1] else call
        if not is_calm or last["run"] != call["run"] or call["end"] - last["t"] > CALM_S / 2:
            spells.append([])
        if is_calm and history.has_kept_its_disk(audit["node"], call["t"], audit["t"]):
            spells[-1].append(call)
    return [it for it in spells if it and it[-1]["t"] - it[0]["end"] >= CALM_S]


def _was_within_reach(history, spells, block):
    """Whether a calm spell has lasted for CALM_S between the block's publish and its expiry."""
    _, slot, proposer = block
    ends = [it["end"] for it in history.offers[proposer, slot] if it["status"] == 200]
    for spell in spells if ends else []:
        due = max(max(ends), spell[0]["end"]) + CALM_S
        if (call := next((it for it in spell if it["t"] >= due), None)) is not None:
            return history.is_retained(slot, call)
    return False


def the_feed_leaves_no_hole_unsaid(history):
    """A pass has a line for each block that a `feed_audit` names, from its oldest slot on.

    That line is the block itself if the node has shown that it has the block. An outage stands for
    a block only if the block has expired, and the node had no calm spell in which to hear of it.
    Where a holder was always in reach, a gap does so only then too."""
    passes = _passes(history)
    for audit in history.of("feed_audit"):
        lines = [it["line"] for it in passes[audit["pass"]]]
        oldest = next((it["oldest_slot"] for it in lines if it["type"] == "start"), -math.inf)
        blocks, gaps = ({_name(it) for it in lines if it["type"] == t} for t in ("block", "gap"))
        outages = [(it["first_slot"], it["last_slot"]) for it in lines if it["type"] == "outage"]
        spells, held = _calm_spells(history, audit), {tuple(it) for it in audit["held"]}

        def is_truly_missed(block):
            if block in gaps and not audit.get("can_fetch"):
                return True
            is_said = block in gaps or any(first <= block[1] <= last for first, last in outages)
            is_over = not history.is_retained(block[1], audit | {"end": audit["t"]})
            is_final = is_over or block in gaps
            return is_said and is_final and not _was_within_reach(history, spells, block)

        owed = [it for it in map(tuple, audit["owed"]) if it[1] >= oldest]
        lacked = [it for it in owed if it not in blocks]
        history.tally["feed: blocks owed"] += len(owed)
        history.tally["feed: blocks missed"] += len(lacked)
        holes = [it for it in lacked if it in held or not is_truly_missed(it)]
        if holes:
            brief = audit | {"owed": len(owed), "held": len(held)}
            yield brief, f"it began at {oldest}, and lacks {sorted(it[1] for it in holes)[:40]}"
