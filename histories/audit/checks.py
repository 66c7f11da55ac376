"""One check for each promise. A check yields (held, entry) for every case that the record has."""

import random
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache

from facts import Facts
from record import Entry, aggregates, block_of, commitment, digest, statements

Cases = Iterator[tuple[bool, Entry]]
Check = Callable[[Facts], Cases]
CHECKS: dict[str, Check] = {}
# Wire bytes for each byte of a block that a validator downloads.
OVERHEAD = 1.25


def check(function: Check) -> Check:
    CHECKS[function.__name__] = function
    return function


@cache
def root_of(name: str, size: int) -> str:
    return str(commitment.root_of(block_of(name, size)))


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


@check
def bytes_are_right(f: Facts) -> Cases:
    for get in f.ok("get"):
        if block := f.confirmed.get(get["root"]):
            yield get["digest"] == block["digest"], get
        elif header := f.headers.get(get["root"]):
            attempts = f.attempts.get((header["slot"], header["proposer"]))
            if attempts:
                yield any(it["digest"] == get["digest"] for it in attempts), get


@check
def roots_are_right(f: Facts) -> Cases:
    """A sample of the blocks is encoded again by the second implementation."""
    blocks = list(f.confirmed.values())
    for block in blocks[:1] + random.Random(0).sample(blocks, min(len(blocks), 30)):
        yield root_of(block["name"], block["size"]) == block["root"], block


@check
def chunks_are_proven(f: Facts) -> Cases:
    for call in f.ok("chunk"):
        layout = commitment.Layout(call["json"]["block_bytes"])
        tree, chunk, proof = (bytes.fromhex(call["json"][it]) for it in ("tree", "chunk", "proof"))
        is_proven = commitment.chunk_is_proven(layout, tree, call["index"], chunk, proof)
        yield is_proven and layout.root(tree) == call["root"], call


@check
def good_blocks_are_never_invalid(f: Facts) -> Cases:
    for it in f.of["get"] + f.of["invalid event"]:
        if it["root"] not in f.inconsistent:
            yield it.get("status", 422) != 422, it


@check
def inconsistent_blocks_are_invalid(f: Facts) -> Cases:
    for (host, root), gets in f.gets.items():
        if gets and root in f.inconsistent and f.keys[host] != f.headers[root]["proposer"]:
            end = f.expiry(f.headers[root]["slot"])
            last = [gets[0], *(it for it in gets if it["status"] and it["end"] < end)][-1]
            yield last["status"] == 422 and all(it["status"] != 200 for it in gets), last


@check
def retained_is_never_expired(f: Facts) -> Cases:
    for get in f.of["get"]:
        if (block := f.confirmed.get(get["root"])) and get["end"] < f.expiry(block["slot"]):
            yield get.get("error") != "expired", get


@check
def held_is_never_missing(f: Facts) -> Cases:
    """Neither after the process gave the block, nor after its disk confirmed it."""
    for get in f.of["get"]:
        block = f.confirmed.get(get["root"])
        if block and get["status"] and get["end"] < f.expiry(block["slot"]):
            earlier = [it for it in f.gets[get["host"], get["root"]] if it["end"] < get["t"]]
            k = commitment.Layout(block["size"]).k
            if any(it["status"] == 200 and it["life"] == get["life"] for it in earlier) or any(
                it["kind"] == "supply" or len(statements.chunks_of(it)) >= k for it in f.owed(get)
            ):
                yield get["status"] != 404, get


@check
def custody_is_listed(f: Facts) -> Cases:
    for call in f.of["custody"]:
        if call["status"] not in (0, 429, 503) and (debts := f.owed(call)):
            held = statements.chunks_of(call) if call["status"] == 200 else set()
            yield bool(held) and all(statements.chunks_of(it) <= held for it in debts), call


@check
def custody_is_served(f: Facts) -> Cases:
    """A 503 is a failure here, unless the disk was damaged or the node has been told to stop."""
    rotten = {(it["host"], it["disk"]) for it in f.of["disk"] if it["what"] == "rot"}
    for call in f.of["chunk"] + f.of["custody"]:
        if call["status"] and f.owed(call):
            is_excused = call["status"] == 503 and (call["host"], call["disk"]) in rotten
            is_excused |= call.get("error") == "stopped" and not f.could_answer(call)
            yield call["status"] == 200 or is_excused, call


@check
def ready_means_refilled(f: Facts) -> Cases:
    for call in f.of["custody"]:
        if call["why"] == "refill" and call["status"]:
            slot = f.confirmed[call["root"]]["slot"]
            if call["end"] < f.expiry(slot) and f.is_member(call["host"], slot):
                yield bool(call.get("chunks")), call


@check
def nothing_confirmed_is_lost(f: Facts) -> Cases:
    for (host, root), gets in f.gets.items():
        last = [it for it in gets if it["why"] == "sweep"]
        if last and not f.is_out_of_reach(f.confirmed[root], host):
            yield last[-1]["status"] == 200, last[-1]


@check
def certificates_verify(f: Facts) -> Cases:
    for block in f.ok("publish"):
        header = block["certificate"]["header"]
        named = (header["root"], header["slot"], header["proposer"])
        is_valid = f.sets.at(block["slot"]).certificate_is_valid(block["certificate"])
        yield is_valid and named == (block["root"], block["slot"], f.keys[block["host"]]), block


@check
def gathered_certificates_verify(f: Facts) -> Cases:
    """The second implementation knows the aggregates of sets with several proposers only."""
    for call in f.ok("gather"):
        header = call["json"]["header"]
        members, is_asked_for = f.sets.at(header["slot"]), header["root"] == call["root"]
        if "receipts" in call["json"]:
            yield is_asked_for and members.certificate_is_valid(call["json"]), call
        elif members.per_slot > 1:
            yield is_asked_for and bool(aggregates.threshold(members, call["json"])), call


@check
def one_signature(f: Facts) -> Cases:
    """Each turn counts as a case. A publish that timed out waiting for receipts has signed too."""
    roots = defaultdict(set)
    for it in f.of["announced event"]:
        roots[it["slot"], it["proposer"]].add(it["root"])
    for turn, attempts in f.attempts.items():
        signed = {it["digest"] for it in attempts if it["status"] in (200, 504)}
        seen = roots[turn] | {it["root"] for it in attempts if it["status"] == 200}
        yield len(signed) <= 1 and len(seen) <= 1, attempts[-1]
    for event in f.of["equivocation event"]:
        yield False, event


@check
def streams_are_true(f: Facts) -> Cases:
    """Slices begin what was written, and *available* means all of a stream that was finished."""
    for read in f.ok("read"):
        attempts = f.attempts.get((read["slot"], read["proposer"]), [])
        sources = [
            it
            for it in attempts
            if read["digest"] == it["digest"]
            or read["digest"] == digest(block_of(it["name"], it["size"])[: read["size"]])
        ]
        if read["verdict"] == "available":
            whole = [it for it in sources if it["size"] == read["size"] and it["how"] != "broken"]
            held = any(it.get("root", read["root"]) == read["root"] for it in whole)
        else:
            is_certified = any(it["status"] == 200 for it in attempts)
            lies = ["invalid", "expired", "contradicted"] + ["withdrawn"] * is_certified
            held = bool(sources) and read.get("reason", read["verdict"]) not in lies
        if attempts:
            yield held, read


@check
def drains_end_and_confirm_nothing(f: Facts) -> Cases:
    drains = defaultdict(list)
    for call in f.ok("drain"):
        drains[call["host"], call["disk"]].append(call)
    for (host, _), calls in drains.items():
        yield calls[-1]["safe_to_wipe"], calls[-1]
        for it in f.of["supply"] + f.of["publish"]:
            if it["host"] == host and calls[0]["end"] < it["t"] < calls[-1]["t"]:
                yield it["status"] != 200, it


@check
def no_honest_offence(f: Facts) -> Cases:
    for call in [] if f.liars else f.ok("status"):
        yield not any(call["json"]["counters"]["offences"].values()), call


@check
def nodes_stay_up_and_recover(f: Facts) -> Cases:
    for it in f.of["start"]:
        yield it["exit"] is None, it
    for it in f.of["stop"]:
        is_clean = it["signal"] == 9 or it["exit"] == 0 and it["end"] - it["t"] < 7.1
        yield it["was_running"] and is_clean, it
    for it in f.of["recovered"]:
        yield it["is_ready"], it
    for it in f.of["status"]:
        yield it["status"] == 200, it


@check
def live_nodes_raise_verdicts(f: Facts) -> Cases:
    """Also those whose clients ask for nothing. A node has 12 s."""
    raised: dict[tuple[int, str], float] = {}
    for it in f.of["available event"]:
        raised.setdefault((it["host"], it["root"]), it["t"])
    for block, hosts in f.timed:
        due = block["end"] + 12
        for host in hosts - f.away(block["t"], due) if block["status"] == 200 else ():
            at = raised.get((host, block["root"]))
            if at or due < f.of["machine"][-1]["end"]:
                yield at is not None and at < due, {**block, "receiver": host}


@check
def readers_get_the_block(f: Facts) -> Cases:
    """A live validator's reader is not told to give up a block of a live proposer."""
    timed = {(it["slot"], f.keys[it["host"]]): hosts for it, hosts in f.timed}
    for read in f.ok("read"):
        hosts = timed.get((read["slot"], read["proposer"]), set())
        if read["host"] in hosts - f.away(read["t"], read["end"]):
            yield read["verdict"] == "available", read


@check
def on_time(f: Facts) -> Cases:
    """One case: the p99 of all pairs is within 2 s, or 2.8 s among liars."""
    if f.pairs:
        p99 = quantile([it["s"] for it in f.pairs], 0.99)
        yield p99 <= (2.8 if f.liars else 2), {"t": f.genesis, "p99": p99}


@check
def certified_in_5_s(f: Facts) -> Cases:
    for block, hosts in f.timed:
        at = block["written"][-1]
        away = f.away(at, at + 5)
        if block["host"] not in away and f.share(hosts - away, block["slot"]) > 0.5:
            yield block["status"] == 200 and block["end"] <= at + 5, block


@check
def gets_end_in_time(f: Facts) -> Cases:
    """The driver's own lateness is allowed for."""
    for get in f.of["get"]:
        over = get["end"] - get["t"] - get["timeout_ms"] / 1000 - 0.5
        if get["status"] and over <= 0:
            yield True, get
        elif f.could_answer(get):
            lags = [it for it in f.of["machine"] if it["t"] < get["end"] and get["t"] < it["end"]]
            yield get["status"] != 0 and over <= sum(it["late_s"] for it in lags), get


@check
def missing_is_not_final(f: Facts) -> Cases:
    """12 s with no fault at the asker or the holders, or as long as the asker's backlog needs."""
    waits = list(f.waits())
    slow = [it for it in waits if it["end"] - it["t"] > 2]
    for wait in waits:
        block, host = f.confirmed[wait["root"]], wait["host"]
        # A follower is promised no deadline, and a spare receives no blocks.
        if host in f.twins or f.hosts[host]["role"] == "follower" or f.is_out_of_reach(block, host):
            continue
        start, end = max(wait["t"], block["end"]), min(wait["end"], f.expiry(block["slot"]))
        needed = {host, block["host"]} if block["kind"] == "supply" else {host}
        for fault in f.faults(start, end) if end - start > 12 else []:
            if needed & set(fault["hosts"]) or f.share(set(fault["hosts"]), block["slot"]) > 1 / 3:
                if fault["t"] - start > end - fault["end"]:
                    end = min(end, fault["t"])
                else:
                    start = max(start, fault["end"])
        if end - start <= 12:
            yield True, wait
            continue
        queue = {
            it["root"] for it in slow if it["host"] == host and it["t"] - 2 < start < it["end"]
        }
        backlog = OVERHEAD * sum(f.confirmed[root]["size"] for root in queue)
        live = OVERHEAD * sum(it["size"] for it in f.confirmed.values() if start < it["t"] < end)
        link = f.hosts[host]["mbps"] * 125_000
        need_s = backlog / max(link - live / (end - start), 0.08 * link)
        yield end - start <= need_s, {**wait, "waited_s": end - start, "backlog_s": need_s}


def uploads(f: Facts) -> Iterator[Entry]:
    """Each count of the kernel's, as a share of the caps of the blocks published meanwhile."""
    for count in f.of["upload"]:
        cap = 0.0
        for it in f.of["publish"]:
            if it["host"] == count["host"] and count["t"] <= it["t"] < count["end"]:
                least = 64_000 + 100_000 * (it["written"][-1] - it["t"])
                size = it["size"] if it["how"] == "block" else max(it["size"], least)
                if it["status"] in (200, 504) or it["how"] == "broken":
                    cap += 2.4 * size + 256_000 * max(0, 1 - size / 1e6)
        if cap:
            yield {**count, "cap": cap, "share": count["bytes"] / cap}


@check
def upload_is_capped(f: Facts) -> Cases:
    for count in uploads(f):
        yield count["share"] <= 1, count
