"""Plants one fault at a time in a record, to show that the check for it can fail."""

from collections.abc import Callable, Iterator

from checks import CHECKS
from facts import Facts
from record import Entry

MISSING = {"status": 404, "error": "missing", "chunks": []}
OTHER = "ab" * 32


def flip(text: str) -> str:
    return f"{int(text[0], 16) ^ 1:x}{text[1:]}"


def with_receipts(block: Entry, change: Callable[[list[Entry]], list[Entry]]) -> Entry:
    certificate = block["certificate"]
    return {"certificate": {**certificate, "receipts": change(certificate["receipts"])}}


def forge_first(receipts: list[Entry]) -> list[Entry]:
    return [{**receipts[0], "signature": flip(receipts[0]["signature"])}, *receipts[1:]]


# For a check: which of its cases that held is altered, and how.
EDITS: list[tuple[str, Entry, Callable[[Entry], Entry]]] = [
    ("bytes_are_right", {}, lambda it: {"digest": flip(it["digest"])}),
    ("roots_are_right", {}, lambda it: {"size": it["size"] + 1}),
    (
        "chunks_are_proven",
        {},
        lambda it: {"json": {**it["json"], "chunk": flip(it["json"]["chunk"])}},
    ),
    ("good_blocks_are_never_invalid", {}, lambda _: {"status": 422}),
    ("inconsistent_blocks_are_invalid", {}, lambda _: {"status": 200}),
    ("inconsistent_blocks_are_invalid", {}, lambda _: MISSING),
    ("retained_is_never_expired", {}, lambda _: {"status": 404, "error": "expired"}),
    ("held_is_never_missing", {"why": "again"}, lambda _: MISSING),
    ("held_is_never_missing", {"why": "alone"}, lambda _: MISSING),
    ("custody_is_listed", {}, lambda it: {"chunks": [[a + 1, b] for a, b in it["chunks"]]}),
    ("custody_is_listed", {"why": "alone"}, lambda _: MISSING),
    ("custody_is_served", {"kind": "chunk"}, lambda _: MISSING),
    ("ready_means_refilled", {}, lambda _: MISSING),
    ("nothing_confirmed_is_lost", {}, lambda _: MISSING),
    ("certificates_verify", {}, lambda it: with_receipts(it, lambda all: all[:1])),
    ("certificates_verify", {}, lambda it: with_receipts(it, forge_first)),
    ("gathered_certificates_verify", {}, lambda _: {"root": OTHER}),
    ("one_signature", {"status": 200}, lambda _: {"root": OTHER}),
    ("streams_are_true", {"verdict": "available"}, lambda it: {"digest": flip(it["digest"])}),
    ("streams_are_true", {"verdict": "available"}, lambda _: {"root": OTHER}),
    ("streams_are_true", {"verdict": "abandoned"}, lambda it: {"digest": flip(it["digest"])}),
    ("streams_are_true", {"reason": "withdrawn"}, lambda _: {"verdict": "available"}),
    ("drains_end_and_confirm_nothing", {"kind": "drain"}, lambda _: {"safe_to_wipe": False}),
    ("drains_end_and_confirm_nothing", {"kind": "supply"}, lambda _: {"status": 200, "root": ""}),
    ("no_honest_offence", {}, lambda _: {"json": {"counters": {"offences": {"bad_chunk": 1}}}}),
    ("nodes_stay_up_and_recover", {"kind": "stop"}, lambda _: {"was_running": False}),
    ("nodes_stay_up_and_recover", {"kind": "recovered"}, lambda _: {"is_ready": False}),
    ("readers_get_the_block", {}, lambda _: {"verdict": "missing"}),
    ("gets_end_in_time", {"why": "vote"}, lambda it: {"t": it["end"] - 4}),
]


def forgeries(entries: list[Entry]) -> Iterator[tuple[str, list[Entry]]]:
    f = Facts(entries)

    def edited(where: Entry, change: Callable[[Entry], Entry]) -> list[Entry]:
        return [{**it, **change(it)} if where.items() <= it.items() else it for it in entries]

    def first_held(name: str, where: Entry) -> Entry | None:
        cases = CHECKS[name](f)
        return next((it for held, it in cases if held and where.items() <= it.items()), None)

    for name, where, change in EDITS:
        if case := first_held(name, where):
            yield name, [{**it, **change(it)} if it is case else it for it in entries]
    if case := first_held("one_signature", {"status": 200}):
        yield "one_signature", [*entries, {**case, "status": 504, "digest": OTHER}]
    if first_held("on_time", {}):
        slow = {"kind": "get", "host": f.pairs[0]["host"]}
        yield "on_time", edited(slow, lambda it: {"end": it["end"] + 2.8})
    if case := first_held("certified_in_5_s", {}):
        where = {"kind": "publish", "name": case["name"]}
        yield "certified_in_5_s", edited(where, lambda it: {"end": it["written"][-1] + 5.1})
    if case := first_held("live_nodes_raise_verdicts", {}):
        where = {"type": "available", "root": case["root"], "host": case["receiver"]}
        yield "live_nodes_raise_verdicts", edited(where, lambda _: {"type": "missing"})
    if case := first_held("missing_is_not_final", {"why": "sweep"}):
        where = {"kind": "get", "end": case["end"]}
        yield "missing_is_not_final", edited(where, lambda it: {"end": it["end"] + 15})
    if case := first_held("upload_is_capped", {}):
        over = {"bytes": case["cap"] + 1}
        yield "upload_is_capped", edited({"kind": "upload", "t": case["t"]}, lambda _: over)


def missed_forgeries(
    entries: list[Entry], counts: dict[str, tuple[int, int]]
) -> tuple[int, list[str]]:
    """Returns how many faults were planted, and the checks that found no more cases than before."""
    planted, missed = 0, []
    for name, forged in forgeries(entries):
        planted += 1
        if sum(not held for held, _ in CHECKS[name](Facts(forged))) <= counts[name][1]:
            missed.append(name)
    return planted, missed
