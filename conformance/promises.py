"""One check for each promise. A check yields (held, entry) for every case that the record has.

A check marked `timing` can be broken by a slow machine as well as by Swell. The others cannot.
"""

import math
import re
from collections import defaultdict

from commitment import Layout, chunk_is_proven, root_shown_invalid
from history import CUSTODY_SLOTS, NO_VERDICT

# docs/guarantees.md: a client that keeps asking has its answer within this long.
OWED_S = 12
# docs/guarantees.md: publishing waits this long for a node that is catching up.
CATCH_UP_S = 4
# docs/guarantees.md: a get returns this soon after its timeout, and a certificate within this long.
GRACE_S = 0.5
CERTIFICATE_S = 5
# docs/guarantees.md wants nodes that have been up "for a few seconds". The lab reads it so too.
SETTLED_S = 6
# The documents give no figure for these. They are the suite's reading of "within" and "again".
TIMEOUT_SLACK_S = 1
MEND_S = 30
# docs/storage.md: of 100 retained slots, a block's file goes up to 16 after its custody ends.
PRUNED_SLOTS = CUSTODY_SLOTS + 16 + 4
# docs/storage.md: a node that has lost its guard refuses this much after the next slot asked for.
DOUBTED_SLOTS, DOUBTED_MS = 8, 6000

PROMISES = {}


def promise(name, timing=False):
    def register(check):
        check.timing = timing
        PROMISES[name] = check
        return check

    return register


@promise("1a")
def roots(h):
    """Publishing answers with the root, k and n that the documents define."""
    for e in h.ok("publish"):
        layout, answer = Layout(len(h.body(e["sent"]))), e["json"]
        yield (
            (
                (answer["root"], answer["k"], answer["n"], answer["slot"])
                == (h.root_of(e["sent"]), layout.k, layout.n, e["slot"])
            ),
            e,
        )


@promise("1b")
def never_wrong(h):
    """Bytes returned for a root re-encode to that root."""
    for e in h.ok("get"):
        yield h.root_of(e["body"]) == e["root"], e


@promise("1c")
def chunks_are_proven(h):
    """Every chunk served is the one asked for, and its proof leads to the root."""
    for e in h.ok("chunk"):
        layout = Layout(e["json"]["block_bytes"])
        tree, chunk, proof = (bytes.fromhex(e["json"][part]) for part in ("tree", "chunk", "proof"))
        yield (
            (
                layout.root(tree) == e["root"]
                and chunk_is_proven(layout, tree, e["index"], chunk, proof)
            ),
            e,
        )


def delivery_times(h):
    """Seconds from the start of publishing, for each live validator and block."""
    arrived = defaultdict(lambda: math.inf)
    for e in h.ok("get"):
        arrived[e["node"], e["root"]] = min(e["t"], arrived[e["node"], e["root"]])
    firsts = {e["json"]["root"]: e for e in reversed(h.ok("publish"))}
    return sorted(
        arrived[node, root] - e["began"]
        for root, e in firsts.items()
        for node in h.nodes
        if node != e["node"] and h.live(node, e["began"], e["began"] + 4)
    )


def p99(times):
    return times[math.ceil(0.99 * len(times)) - 1]


@promise("2a", timing=True)
def on_time(h):
    """Live validators have the block within 2 s, at p99."""
    if "deadline_s" in h.facts and (times := delivery_times(h)):
        yield p99(times) <= h.facts["deadline_s"], {"p99_s": p99(times), "pairs": len(times)}


def answer_due(get):
    timeout_s = int(re.search(r"timeout_ms=(\d+)", get["path"])[1]) / 1000
    return get["began"] + timeout_s + GRACE_S


def is_catching_up(get):
    return get["status"] == 503 and get.get("json", {}).get("error") == "catching_up"


def may_be_catching_up(h, get):
    """It is new, or was lately out of step; or so were over a third of the validators; or it is a
    follower that nobody has served."""
    since, until = get["began"] - SETTLED_S, get["t"]
    away = [node for node in h.nodes if not h.live(node, since, until)]
    upstreams = h.upstreams.get(get["node"])
    is_unserved = get["node"] in h.facts.get("unlisted", ()) or (
        upstreams is not None and not any(h.live(node, since, until) for node in upstreams)
    )
    return not h.live(get["node"], since, until) or 3 * len(away) > len(h.nodes) or is_unserved


@promise("2b", timing=True)
def answers_in_time(h):
    """Within the timeout, a live node gives the bytes, invalid or missing; 503 needs a cause."""
    for e in h.all("get"):
        # A fault that comes when the answer is already overdue is no excuse.
        if "expect" not in e and h.live(e["node"], e["began"], min(e["t"], answer_due(e))):
            # A get that may meet a limit on clients has `expect`, so nothing excuses a 429.
            is_unreadable = e["status"] == 503 and h.damage(e["node"], e["began"] - MEND_S, e["t"])
            is_answer = e["status"] in (200, 404, 422) or bool(is_unreadable)
            is_answer |= is_catching_up(e) and may_be_catching_up(h, e)
            yield is_answer and e["t"] <= answer_due(e), e


def answered(run, status, owed_s=OWED_S):
    return run[-1]["status"] == status and run[-1]["t"] <= run[0]["began"] + owed_s


def judged_askings(h, nodes, owed_s=OWED_S):
    """Runs of requests that reached a verdict, or went on at a live node for the full time."""
    for run in h.askings():
        start = run[0]["began"]
        end = min(run[-1]["t"], start + owed_s)
        is_over = run[-1]["status"] not in NO_VERDICT or end < run[-1]["t"]
        if run[0]["node"] in nodes and h.live(run[0]["node"], start, end) and is_over:
            yield run, run[0]["root"], start, end


@promise("2c", timing=True)
def missing_is_not_final(h):
    """While live nodes hold k chunks, or the proposer lives, asking for 12 s gets the block."""
    published = {e["json"]["root"]: e for e in h.ok("publish")}
    for run, root, start, end in judged_askings(h, h.nodes):
        if root not in h.length or h.proposer_is("inconsistent", root):
            continue
        held = set().union(
            *(h.owed(node, root, start + 1, end) for node in h.nodes if h.live(node, start, end))
        )
        source = published.get(root)
        if (
            len(held) >= Layout(h.length[root]).k
            or "liars" in h.facts
            or source
            and h.live(source["node"], source["began"], end)
            and h.retains(source["slot"], end)
        ):
            yield answered(run, 200), {**run[-1], "asking_since": start, "chunks_held": len(held)}


@promise("2d")
def certificates(h):
    """wait=dispersed returns a valid certificate for the block, and says how much stake signed."""
    for e in h.ok("publish"):
        if "wait=dispersed" in e["path"]:
            certificate, stakes = e["json"].get("certificate"), h.roster.stakes(e["slot"])
            yield (
                (
                    bool(certificate)
                    and h.roster.certificate_is_valid(certificate)
                    and certificate["margin"] == len(certificate["receipts"]) - 1
                    and e["json"]["total_stake"] == sum(stakes.values())
                    and e["json"]["signed_stake"]
                    == sum(stakes[receipt["signer"]] for receipt in certificate["receipts"])
                    and certificate["header"]["slot"] == e["slot"]
                    and certificate["header"]["root"] == e["json"]["root"]
                ),
                e,
            )


@promise("2e", timing=True)
def proposer_may_die(h):
    """After dispersal the block outlives its proposer and as many signers as the margin."""
    dispersed = {e["json"]["root"]: (e, certificate) for e, certificate in h.certificates()}
    for run, root, start, end in judged_askings(h, h.nodes):
        if root in dispersed:
            e, certificate = dispersed[root]
            signers = [
                h.roster.keys.index(receipt["signer"]) for receipt in certificate["receipts"]
            ]
            failed = sum(
                not (h.live(node, start, end) and h.owed(node, root, start, end))
                for node in signers
            )
            if (
                e["t"] <= start
                and not h.live(e["node"], start, start)
                and failed <= certificate["margin"]
            ):
                yield answered(run, 200), {**run[-1], "asking_since": start}


@promise("2f", timing=True)
def available_counts_as_k(h):
    """A node that has said available supplies the block alone, even if its disk refused it."""
    keepers = {root: note for note in h.all("last copy") for root in note["roots"]}
    said = {(e["node"], e["root"]): e["t"] for e in reversed(h.ok("get"))}
    for run, root, start, end in judged_askings(h, h.nodes):
        if note := keepers.get(root):
            since = said.get((note["node"], root), math.inf)
            if since <= note["t"] <= start and h.live(note["node"], since, end):
                yield answered(run, 200), {**run[-1], "disk": note["disk"]}


@promise("2g", timing=True)
def certificates_come(h):
    """wait=dispersed returns within 5 s, while other live validators have over half the stake."""
    troubled = {e["node"] for e in h.all("disk")}
    for e in h.all("publish"):
        since, due = e["began"] - SETTLED_S, e["began"] + CERTIFICATE_S
        stakes = list(h.roster.stakes(e["slot"]).values())
        able = {node for node in range(len(stakes)) if h.live(node, since, min(e["t"], due))}
        signing = sum(stakes[node] for node in able - troubled - {e["node"]})
        is_owed = e["node"] in able and 2 * signing > sum(stakes)
        if "wait=dispersed" in e["path"] and "expect" not in e and is_owed:
            if not (_is_doubted(e) and _rot_excuses(h, e)):
                yield e["status"] == 200 and e["t"] <= due, e


def _is_doubted(e):
    """Whether a node refused a slot because it has no record of what it may have signed."""
    answer = e.get("json", {})
    return answer.get("error") == "already_signed" and "may have signed" in answer["message"]


def _rot_excuses(h, e):
    """Whether docs/storage.md lets a node refuse this slot, because its guard was damaged.

    The guard is read at a start, and written again for each new slot that is signed. If its roots
    are lost, the slots that it was asked for before are refused. If all is lost, it skips one turn.
    """
    asked = [p for p in h.all("publish") if p["node"] == e["node"]]
    asked.sort(key=lambda p: p["began"])
    rotted_at = []
    for d in h.damage(e["node"], 0, e["began"]):
        # A copy that is rolled back to may have the same rot in it.
        if d.get("files") in ("*", "guard") or (rotted_at and d["how"] == "rolled back"):
            rotted_at.append(d["t"])
    for t in rotted_at:
        start = min((up for up, _ in h.lives[e["node"]] if up >= t), default=math.inf)
        if start > e["began"]:
            continue
        old = {p["slot"] for p in asked if p["began"] < t}
        first = next(p for p in asked if p["began"] >= start and _is_doubted(p))
        signed = [p for p in asked if p["status"] == 200 and p["began"] < first["began"]]
        is_mended = any(p["slot"] not in old for p in signed)
        doubted = max(DOUBTED_SLOTS, DOUBTED_MS // h.file["slot_ms"])
        if e["slot"] in old or (not is_mended and e["slot"] <= first["slot"] + doubted):
            return True
    return False


@promise("2h")
def held_is_never_missing(h):
    """A live node that has acknowledged k chunks of a block never calls it missing."""
    for e in h.all("get"):
        node, root, span = e["node"], e["root"], (e["began"], e["t"])
        is_held = root in h.length and len(h.owed(node, root, *span)) >= Layout(h.length[root]).k
        if is_held and h.live(node, *span):
            yield e["status"] != 404, e


@promise("2i", timing=True)
def overload_is_said(h):
    """A get for which a node had no search ends in 429, in time, and says when to ask again."""
    for flood in h.all("flood"):
        gets = [e for e in h.all("get") if e["node"] == flood["node"] and e["root"] not in h.length]
        missing = sum(e["status"] == 404 for e in gets)
        for e in gets:
            is_refusal = e["status"] == 429 and "retry_after" in e
            # A get that waits may take over the search of one that has ended, but not all do.
            is_searched = e["status"] == 404 and missing < len(gets)
            yield (is_refusal or is_searched) and e["t"] <= answer_due(e), e


@promise("3a")
def verdicts_are_right(h):
    """No honest node calls an inconsistent root available, or any other invalid."""
    verdicts = [
        (e, e["root"], e["status"] == 422) for e in h.all("get") if e["status"] in (200, 422)
    ]
    verdicts += [
        (e, e["event"]["root"], kind == "invalid")
        for kind in ("available", "invalid")
        for e in h.all(f"{kind} event")
    ]
    for e, root, invalid in verdicts:
        if root not in h.slot and "liars" in h.facts:
            # It was announced before our clients joined, so its proposer is unknown.
            continue
        inconsistent = h.proposer_is("inconsistent", root)
        if not (inconsistent and e["node"] == h.roster.proposer(h.slot[root])):
            yield invalid == inconsistent, e


@promise("3b", timing=True)
def invalid_everywhere(h):
    """Every honest node that is asked for an inconsistent root says invalid within 12 s."""
    for run, root, _, _ in judged_askings(h, h.nodes):
        if h.proposer_is("inconsistent", root):
            yield answered(run, 422), run[-1]


@promise("3c")
def evidence(h):
    """Exported evidence shows, to another implementation, that its root is invalid."""
    for e in h.ok("evidence"):
        yield root_shown_invalid(h.body(e["body"])) == e["root"], e


def uploads(h):
    """Each timed block's length, and what its proposer's transport counted while it was alone."""
    for e in h.ok("publish") if "deadline_s" in h.facts else ():
        counts = [
            (s["t"], s["json"]["counters"]["transport"]["sent_bytes"])
            for s in h.ok("status")
            if s["node"] == e["node"]
        ]
        before = [count for t, count in counts if t <= e["began"]]
        after = [count for t, count in counts if e["t"] < t <= e["began"] + 6]
        if before and after:
            yield e, e["json"]["block_bytes"], after[0] - before[-1]


@promise("4", timing=True)
def upload_is_bounded(h):
    """The proposer sends at most 2.4 B, and 256 kB more for a block under 2 MB."""
    for e, length, sent in uploads(h):
        yield sent <= 2.4 * length + 256_000 * (length < 2_000_000), {**e, "sent_bytes": sent}


@promise("4b", timing=True)
def upload_is_bounded_across_a_restart(h):
    """So does one that restarts within the 6 s, counting both of its processes."""
    for e, _ in h.certificates():
        node, length, ends = e["node"], e["json"]["block_bytes"], e["began"] + 6
        counts = [
            (s["t"], s["json"]["counters"]["transport"]["sent_bytes"])
            for s in h.ok("status")
            if s["node"] == node and s["t"] <= ends
        ]
        stops = [down for _, down in h.lives[node] if e["t"] < down < ends]
        # Elsewhere the count includes other blocks, which the promise does not cover.
        if "own_uploads" in h.facts and len(stops) == 1 and counts[-1][0] > stops[0]:
            before = [count for t, count in counts if t <= e["began"]][-1]
            first = [count for t, count in counts if t <= stops[0]][-1] - before
            second = counts[-1][1]
            yield (
                first + second <= 2.4 * length + 256_000 * (length < 2_000_000),
                {**e, "sent_bytes": [first, second]},
            )


def _counted(h, node, before, after):
    """A node's counters at the last look before one time, and at the first after another."""
    looks = [s for s in h.ok("status") if s["node"] == node]
    first = [s for s in looks if s["t"] <= before][-1:]
    return [s["json"]["counters"] for s in first + [s for s in looks if s["began"] >= after][:1]]


@promise("4c", timing=True)
def upload_includes_what_went_ahead(h):
    """It keeps to that with all that it sent ahead of the block, if the block has it all."""
    for e in h.ok("publish"):
        calls = [a for a in h.all("ahead") if a["slot"] == e["slot"] and a["status"] == 204]
        if "saves" in e and calls:
            first, waiting = _counted(h, e["node"], calls[0]["began"], calls[-1]["t"])
            _, last = _counted(h, e["node"], e["began"], e["t"])
            # Measuring the link before a turn is no part of a block's cost.
            trains = waiting["sent_bytes"]["train"] - first["sent_bytes"]["train"]
            sent = last["transport"]["sent_bytes"] - first["transport"]["sent_bytes"] - trains
            yield sent <= 2.4 * e["json"]["block_bytes"], {**e, "sent_bytes": sent}


@promise("4d", timing=True)
def less_travels(h):
    """If a block's items are there already, or it compresses, less than its length comes after it."""
    for e in h.ok("publish"):
        if "saves" in e:
            nodes = [n for n in h.nodes if n != e["node"] and h.live(n, e["began"], e["t"] + 6)]
            received = 0
            for first, last in (_counted(h, node, e["began"], e["t"]) for node in nodes):
                for purpose in set(last["received_bytes"]) - {"train"}:
                    received += last["received_bytes"][purpose] - first["received_bytes"][purpose]
            mean = received / len(nodes)
            yield mean < e["json"]["block_bytes"], {**e, "mean_received_bytes": mean}


@promise("5a")
def custody_is_served(h):
    """An acknowledged chunk is served for the retention, across kills."""
    for e in h.all("chunk"):
        node, span = e["node"], (e["began"], e["t"])
        if h.live(node, *span) and e["index"] in h.owed(node, e["root"], *span):
            yield e["status"] == 200, e


@promise("5b")
def custody_is_listed(h):
    """A node goes on listing every chunk that it has acknowledged or signed for."""
    for e in h.ok("custody"):
        if owed := h.owed(e["node"], e["root"], e["began"], e["t"]):
            yield (
                owed <= set(e["json"]["chunks"]),
                {**e, "lost": len(owed - set(e["json"]["chunks"]))},
            )


@promise("5c", timing=True)
def custody_is_pruned(h):
    """Older data is pruned."""
    for e in h.ok("custody"):
        slot = h.kept_for(e["node"], e["root"], e["t"])
        is_old = slot is not None and h.age(slot, e["began"]) > h.retention * PRUNED_SLOTS / 100
        if is_old and h.live(e["node"], e["began"] - 2, e["t"]):
            yield not e["json"]["chunks"], e


@promise("5d", timing=True)
def custody_is_restored(h):
    """A node whose disk was emptied, rolled back or damaged fetches its lane again."""
    for e in h.ok("custody"):
        node, root, since = e["node"], e["root"], e["began"] - MEND_S
        if (
            root in h.length
            and h.damage(node, h.born[root], since)
            and not h.damage(node, since, e["t"])
            and all(h.live(peer, since, e["t"]) for peer in h.nodes)
            and h.retains(h.slot[root], e["t"])
        ):
            lacking = h.roster.lane_chunks(node, Layout(h.length[root])) - set(e["json"]["chunks"])
            yield not lacking, {"lacking": len(lacking), **e}


@promise("5e")
def full_disk(h):
    """A full disk stops acknowledgements, and shows in the status once a save has failed."""
    for filled, mended in zip(h.all("disk")[::2], h.all("disk")[1::2]):
        for e in h.ok("custody") + h.ok("status"):
            if e["node"] == filled["node"] and filled["t"] < e["began"] and e["t"] < mended["t"]:
                if e["route"] == "custody":
                    yield not e["json"]["chunks"], e
                elif e["json"]["store"]["failed_saves"]:
                    yield bool(e["json"]["store"]["fault"]), e


@promise("6a")
def signatures(h):
    """Headers and receipts are signed as documented, by the scheduled proposer or the holder."""
    for e in h.ok("header"):
        yield h.roster.header_is_valid(e["json"]) and e["json"]["root"] == e["root"], e
    for e, slot, root, receipt in h.receipts():
        proposer = e["event"].get("proposer") if "event" in e else h.roster.keys[e["node"]]
        yield h.roster.receipt_is_valid(slot, root, receipt, proposer), e
    for e in h.all("announced event"):
        scheduled = [h.roster.keys[node] for node in h.roster.proposers(e["event"]["slot"])]
        yield e["event"]["proposer"] in scheduled, e


@promise("6b")
def lanes(h):
    """Lanes are dealt as documented."""
    for e in (e for e in h.ok("status") if e["node"] in h.nodes):
        roster = h.roster.at(e["json"]["slot"])
        yield (
            (e["json"]["lane"], len(e["json"]["lanes"]))
            == (roster.lane.get(e["node"]), roster.lane_count),
            e,
        )


def _signings(h):
    """For each honest slot and proposer, the first sign of each root that was signed, in order."""
    slots = defaultdict(dict)
    seen = [(e, e["json"]) for e in h.ok("publish")] + [
        (e, e["event"]) for e in h.all("announced event")
    ]
    for e, block in sorted(seen, key=lambda pair: pair[0]["t"]):
        if not h.proposer_is("equivocators", block["root"]):
            proposer, *others = h.roster.proposers(block["slot"])
            if others:
                proposer = h.roster.keys.index(block["proposer"]) if "event" in e else e["node"]
            slots[block["slot"], proposer].setdefault(block["root"], e)
    for (slot, proposer), signed in slots.items():
        offers = [e for e in h.all("publish") if e["slot"] == slot]
        losses = offers and [
            entry
            for entry in h.damage(proposer, min(e["began"] for e in offers), offers[-1]["t"])
            if entry["how"] != "flipped"
        ]
        yield proposer, signed, offers, losses


@promise("7a")
def signs_once(h):
    """A node that still has its disk never signs two roots for a slot."""
    for _, signed, _, losses in _signings(h):
        if not losses:
            yield len(signed) == 1, list(signed.values())[-1]


@promise("7b", timing=True)
def asks_its_peers(h):
    """Nor does one that has lost its disk, while a live peer holds custody of the first root."""
    for proposer, signed, offers, losses in _signings(h):
        if losses:
            first, lost, last = next(iter(signed)), losses[0]["t"], list(signed.values())[-1]
            back = min((up for up, _ in h.lives[proposer] if up > lost), default=math.inf)
            end = last["t"] if len(signed) > 1 else offers[-1]["t"]
            witnesses = [
                node
                for node in h.nodes
                if node != proposer and h.live(node, back, end) and h.owed(node, first, lost, end)
            ]
            if len({e["slot"] for e in h.ok("publish") if e["json"]["root"] == first}) > 1:
                # Custody of bytes that several slots have does not show that this header got out.
                header = offers[0]["slot"], first
                heard = {
                    e["node"]
                    for e in h.all("announced event")
                    if (e["event"]["slot"], e["event"]["root"]) == header
                }
                witnesses = [node for node in witnesses if node in heard]
            if witnesses:
                yield len(signed) == 1, {"witnesses": witnesses, **last}


@promise("7c")
def equivocations_are_proven(h):
    """An equivocation event carries two headers that prove it."""
    for e in h.all("equivocation event"):
        yield h.roster.is_equivocation(e["event"]["headers"]), e


@promise("7d", timing=True)
def equivocations_are_reported(h):
    """Every honest node reports a proposer that signs two roots."""
    reports = {(e["node"], e["event"]["slot"]) for e in h.all("equivocation event")}
    for slot in {slot for root, slot in h.slot.items() if h.proposer_is("equivocators", root)}:
        start = min(h.born[root] for root in h.slot if h.slot[root] == slot)
        for node in h.nodes:
            if h.live(node, start, start + OWED_S):
                yield (node, slot) in reports, {"node": node, "slot": slot}


@promise("7e")
def signs_nothing_alone(h):
    """A node that has lost its disk signs nothing until a peer has answered."""
    for e in h.all("publish"):
        node = e["node"]
        starts = [up for up, _ in h.lives[node] if up <= e["began"]]
        stops = [down for _, down in h.lives[node] if down <= e["began"]]
        if not (stops and h.live(node, e["began"], e["t"])):
            continue
        lost = any(d["how"] != "flipped" for d in h.damage(node, stops[-1], starts[-1]))
        peer_lives = [life for peer in h.nodes if peer != node for life in h.lives[peer]]
        if lost and not any(up <= e["t"] and starts[-1] <= down for up, down in peer_lives):
            yield e["status"] != 200, e


@promise("7f", timing=True)
def waits_to_catch_up(h):
    """Publishing waits 4 s for a node that is catching up, and no longer, before it refuses."""
    for e in h.all("publish"):
        if e.get("json", {}).get("error") == "catching_up" and h.live(
            e["node"], e["began"], e["t"]
        ):
            yield CATCH_UP_S <= e["t"] - e["began"] <= CATCH_UP_S + TIMEOUT_SLACK_S, e
