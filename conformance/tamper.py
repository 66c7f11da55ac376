"""Shows that each check can fail, by planting its fault in a copy of a real record.

A forgery takes a history and one case in which the promise held, and spoils that case.
"""

import json

from history import History
from promises import PROMISES, answer_due

# Cases to try before giving up. The first nearly always does.
TRIES = 8


def _flipped(text):
    return f"{int(text[0], 16) ^ 1:x}{text[1:]}"


def _flip(fields, name):
    fields[name] = _flipped(fields[name])


def _other_body(h, e):
    spoiled = bytearray(h.body(e["body"]) or b"\0")
    spoiled[-1] ^= 1
    e["body"] = "tampered-" + e["body"]
    (h.directory / "bodies" / e["body"]).write_bytes(spoiled)


def _find(h, case):
    """The entry that a case was copied from."""
    return next(e for e in h.all(case["kind"]) if e["t"] == case["t"])


def _late(h, e):
    """An answer that is just overdue. The node's later faults are put off too, or they excuse it."""
    delay_s = answer_due(e) + 0.01 - e["t"]
    for change in h.all("down") + h.all("up"):
        if change["node"] == e["node"] and change["t"] >= e["t"]:
            change["t"] += delay_s
    e["t"] += delay_s


def _never(h, case):
    _find(h, case).update(status=500)


def _all_late(h, _):
    for e in [e for e in h.ok("get") if e["node"] in h.nodes][::20]:
        e["t"] += 2


def _all_missing(h, _):
    for e in h.all("get"):
        if e["status"] == 429:
            e["status"] = 404


def _wrong_verdict(_, e):
    if event := e.get("event"):
        event["type"] = "invalid" if event["type"] == "available" else "available"
    else:
        e["status"] = 422 if e["status"] == 200 else 200


def _inflate(h, case):
    """The proposer's count ends just over the bound, however far under it was."""
    length = case["json"]["block_bytes"]
    more = 2.4 * length + 256_000 * (length < 2_000_000) + 1 - case["sent_bytes"]
    for e in h.ok("status"):
        if e["t"] > case["t"]:
            e["json"]["counters"]["transport"]["sent_bytes"] += more


def _inflate_twice(h, case):
    """Both of a restarted proposer's counts grow, so a small block's 256 kB is passed too."""
    for e in h.ok("status"):
        if e["t"] > case["t"]:
            e["json"]["counters"]["transport"]["sent_bytes"] += (
                case["json"]["block_bytes"] + 128_000
            )


def _got_again(h, case):
    """Every node gets the whole block once more."""
    for e in h.ok("status"):
        if e["t"] > case["t"]:
            e["json"]["counters"]["received_bytes"]["relay"] += case["json"]["block_bytes"]


def _second_root(h, case):
    block = case.get("json") or case["event"]
    t = max([case["t"]] + [e["t"] for e in h.all("publish") if e["slot"] == block["slot"]])
    event = {**block, "type": "announced", "root": _flipped(block["root"])}
    return [{"kind": "event", "t": t, "node": 0, "event": event}]


def _signed_alone(h, e):
    e.update(status=200, json=h.ok("publish")[0]["json"])


def _refused_after_rot(_, e):
    """Rot that no start has read excuses nothing."""
    e.update(status=409, json={"error": "already_signed", "message": "may have signed"})
    rot = {"kind": "damage", "how": "flipped", "files": "guard"}
    return [{**rot, "t": e["began"], "node": e["node"]}]


def _silence(h, case):
    for e in h.all("equivocation event"):
        if e["node"] == case["node"]:
            e["event"]["slot"] += 1


def _offence(h, _):
    h.ok("status")[0]["json"]["counters"]["offences"]["bad_chunk"] = 1


FORGERIES = {
    "1a": lambda h, e: _flip(e["json"], "root"),
    "1b": _other_body,
    "1c": lambda h, e: _flip(e["json"], "chunk"),
    "2a": _all_late,
    "2b": _late,
    "2c": _never,
    "2d": lambda h, e: e["json"]["certificate"].update(margin=len(h.nodes)),
    "2e": _never,
    "2f": _never,
    "2g": _refused_after_rot,
    "2h": lambda h, e: e.update(status=404),
    "2i": _all_missing,
    "3a": _wrong_verdict,
    "3b": _never,
    "3c": _other_body,
    "4": _inflate,
    "4b": _inflate_twice,
    "4c": _inflate,
    "4d": _got_again,
    "5a": lambda h, e: e.update(status=404),
    "5b": lambda h, e: _find(h, e)["json"].update(chunks=[]),
    "5c": lambda h, e: e["json"].update(chunks=[0], slot=0),
    "5d": lambda h, e: _find(h, e)["json"].update(chunks=[]),
    "5e": lambda h, e: e["json"].update(
        chunks=[0], slot=0, store={"failed_saves": 1, "fault": None}
    ),
    "6a": lambda h, e: _flip(h.all("custody event")[0]["event"]["receipt"], "signature"),
    "6b": lambda h, e: e["json"].update(lane=e["json"]["lane"] + 1),
    "7a": _second_root,
    "7b": _second_root,
    "7c": lambda h, e: _flip(e["event"]["headers"][1], "signature"),
    "7d": _silence,
    "7e": _signed_alone,
    "7f": lambda h, e: e.update(t=e["began"]),
    "8a": _offence,
    "8b": lambda h, e: [{"kind": "exit", "t": 0, "node": 0, "status": 101}],
    "9a": lambda h, e: e.update(status=418),
    "9b": lambda h, e: e.update(json={}),
    "9c": lambda h, e: e.update(status=int(e["status"] == 0)),
    "9d": lambda h, e: e.update(status=None, json={}),
}


def is_caught(name, directory, entries):
    """Whether a forgery adds to the cases that the promise's check finds broken."""
    check, text = PROMISES[name], json.dumps(entries)
    for attempt in range(TRIES):
        forged = json.loads(text)
        history = History(directory, forged)
        cases = list(check(history))
        held = [case for ok, case in cases if ok]
        added = FORGERIES[name](history, held[attempt * len(held) // TRIES]) or []
        broken = sum(not ok for ok, _ in check(History(directory, forged + added)))
        if broken > len(cases) - len(held):
            return True
    return False
