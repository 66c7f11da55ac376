"""Plants one forgery at a time in a small record, and demands that the checker names it.

Each case has the lines that follow the common start. With them the record must pass. With some
fields of the last line changed, it must fail in the given way.
"""

import re
import unittest
from pathlib import Path

import answers

BLOCK, ROOT, OTHER = "random:100:1", "aa", "random:100:2"
WHOLE = [[0, 32]]
RECEIPTS = [[1, WHOLE], [2, WHOLE]]
SET = {"members": [0, 1, 2, 3], "stakes": [1] * 4, "turns": "listed"}
NETWORK = {
    "kind": "told",
    "pace_ms": 1000,
    "rounds": 1,
    "retained": 100,
    "retention": 100,
    "validators": 4,
    "habits": ["jump"] * 4,
    "upstreams": [],
    "archives": [],
    "first_set": SET,
}


def note(op, node=None, **fields):
    return {"op": op, **({} if node is None else {"node": node, "run": 1}), **fields}


def call(op, node, **fields):
    return note(op, node, **{"took": 0.1, "status": 200, **fields})


def publish(slot, block, root, node=0, **fields):
    fields = {"slot": slot, "block": block, "wait": True, "receipts": RECEIPTS, **fields}
    return [note("publishing", node, **fields), call("publish", node, root=root, **fields)]


def begin(slot):
    tells = [call("tell", node, slot=slot, status=204) for node in range(4)]
    return [note("begin", slot=slot, proposer=slot % 4), *tells]


def start(node):
    return [note("launch", node), note("start", node, is_started=True)]


def wipe(node):
    return [note("stopping", node), note("lose_disk", node, disk="empty"), *start(node)]


def status(node, **fields):
    usual = {"slot": 8, "epoch": 0, "sets": [0], "ready": False, "fault": None}
    return call("status", node, **{**usual, "custody_blocks": 0, "custody_bytes": 0, **fields})


def refill(node):
    return [*wipe(node), status(node, ready=True)]


def get(node, **fields):
    return call("get", node, **{"block": BLOCK, "timeout": 0, "slot": None, **fields})


def tempt(is_twin=False):
    return note("tempt", 0, slot=8, status=409, root="cc", is_twin=is_twin)


# Validator 0 publishes the same bytes in slots 4 and 8. Validators 1 and 2 sign for them.
START = [
    note("network", network=NETWORK, features=["drains"]),
    *(line for node in range(4) for line in [note("file", node, sets=[0]), *start(node)]),
    *(line for slot in (4, 8) for line in begin(slot) + publish(slot, BLOCK, ROOT)),
    call("supply", 3, block=OTHER, root="bb"),
    *[note("calm")] * 4,
]
MISSING, EXPIRED = ({"status": 404, "error": word} for word in ("missing", "expired"))
AGAIN = {"status": 503, "error": "catching_up"}
LISTED = {"proposers": [0], "listed": [[0, ROOT]], "unheard": [], "knows_all": True}
LIST = call("list", 3, slot=8, equivocated=False, **LISTED)
UNHEARD = {"listed": [], "unheard": [0]}
HEADER = call("header", 3, block=BLOCK, slot=8)
READ = note("read", 3, slot=8, slices=1, is_start=True, whole=BLOCK, verdict="available", root=ROOT)
ASKED = {"slot": 8, "block": BLOCK, "threshold": "one_third", "subject": [8, 0, ROOT]}
CERTIFICATE = call("certificate", 3, receipts=RECEIPTS, **ASKED)
SHOWN = {"shown": [8, 0, ROOT], "met": "one_third", "signed_stake": 2, "total_stake": 4}
VERIFY = call("verify", 2, maker=3, made_at=20, is_forged=False, **ASKED, **SHOWN)
SHARE = note("share", 3, slot=8, block=BLOCK, chunks=WHOLE)
DEAF = [
    note("links_change", name=1, pairs=[[other, 3] for other in range(3)]),
    note("links_changed", name=1, is_mended=False),
    *start(3),
]
# Validator 3 is cut off while a block is certified in slot 12.
CUT = [*DEAF[:2], *begin(12), *publish(12, BLOCK, ROOT), *[note("calm")] * 4]
IN_CUT = {**LIST, **UNHEARD, "slot": 12}
NOBODY = {"proposers": [], "unheard": []}
DRAIN = call("drain", 3)
DRAINED = [DRAIN, call("drain_state", 3, draining=True, safe_to_wipe=True), *wipe(3)]
CENSUS = note("census", 3, block=OTHER, found=32, statuses=[200, 404])
ANNOUNCED = note("event", 3, type="announced", slot=8, root=ROOT, proposer=0)
INSISTED = note("insisted", 3, what="a header", block=None, slot=8, error=None)
SUPPLY = call("supply", 3, block=OTHER, root="bb")
LATE_SET = [note("set", set={**SET, "slot": 12}), *begin(12)]
GIVEN = [*(call("give", node, slot=12, status=204) for node in (1, 2)), *[note("calm")] * 6]

# The failure, the true lines, and what is forged in the last of them.
CASES = [
    ("a list lacks a certified block", [LIST], UNHEARD),
    ("a list lacks a certified block", [*wipe(3), LIST], UNHEARD),
    ("a list lacks a certified block", [*CUT, LIST], UNHEARD),
    ("a list lacks a certified block", [*CUT, *CUT[-3:], {**IN_CUT, **AGAIN}], {"status": 200}),
    ("a list says that a proposer had no block", [*CUT, IN_CUT], {"unheard": []}),
    ("a list says that a proposer had no block", [*CUT, IN_CUT], NOBODY),
    ("a get that names no slot says expired", [*begin(200), get(3, **MISSING)], EXPIRED),
    ("a list has a block that nobody published there", [LIST], {"listed": [[1, "bb"]]}),
    ("a list calls an honest proposer an equivocator", [*wipe(1), LIST], {"equivocated": True}),
    ("a list names a false proposer", [LIST], {"proposers": [1]}),
    ("a retained slot is called expired", [LIST], EXPIRED),
    ("a retained slot is called expired", [READ], {"verdict": "expired"}),
    ("a certified header is denied", [HEADER], MISSING),
    ("a certified header is denied", [CERTIFICATE], MISSING),
    ("an older header hides a certified one", [HEADER], {"slot": 4}),
    ("a header is lost", [{**HEADER, "node": 1}], MISSING),
    ("a certified block is called abandoned", [READ], {"verdict": "abandoned", "reason": "x"}),
    ("a reader gets another slot's block", [READ], {"root": "bb", "whole": OTHER}),
    ("a reader gets wrong bytes", [READ], {"whole": None}),
    ("a reader gets wrong bytes", [*wipe(1), READ], {"is_start": False}),
    ("an honest stream is called false", [READ], {"verdict": "invalid"}),
    ("a withdrawn stream has a block", [READ], {"verdict": "abandoned", "reason": "withdrawn"}),
    ("a block that is owed is called missing", [{**READ, "node": 1}], {"verdict": "missing"}),
    ("a certificate is for another block", [CERTIFICATE], {"subject": [4, 0, ROOT]}),
    ("a certificate is for another block", [CERTIFICATE], {"subject": [8, 3, ROOT]}),
    ("a certificate is not valid", [CERTIFICATE], {"receipts": RECEIPTS[:1]}),
    ("a certificate is not valid", [CERTIFICATE], {"threshold": "two_thirds"}),
    ("a certificate is not valid", LATE_SET + GIVEN + publish(12, BLOCK, ROOT), {"receipts": []}),
    ("a forged certificate verifies", [VERIFY], {"is_forged": True}),
    ("a true certificate is refused", [VERIFY], {"status": 422}),
    ("a certificate verifies as another block's", [VERIFY], {"shown": [4, 0, ROOT]}),
    ("a certificate verifies with the wrong stake", [VERIFY], {"signed_stake": 1}),
    ("a certificate verifies with the wrong stake", [VERIFY], {"total_stake": 5}),
    ("a certificate has less stake than was asked for", [VERIFY], {"threshold": "two_thirds"}),
    ("a node is ready without its custody", [*wipe(3), SHARE], {"chunks": []}),
    ("a node answers before it has heard a peer", [*DEAF, status(3)], {"ready": True}),
    ("a node answers before it has heard a peer", [*DEAF, {**HEADER, **AGAIN}], MISSING),
    ("a node answers before it has heard a peer", [get(3, is_unlinked=True)], MISSING),
    ("a wrong answer", [get(3)], {"is_right": False}),
    ("a block that is owed is called missing", [get(1)], MISSING),
    ("a block that is owed is called expired", [get(3, block=OTHER)], EXPIRED),
    ("a block that is owed is not given without peers", [get(1, took=13)], AGAIN),
    ("a retained block is called expired", [get(3, slot=8)], EXPIRED),
    ("an expired block is called missing", [*begin(200), get(3, slot=8, **EXPIRED)], MISSING),
    ("a verdict goes back to missing", [get(3), get(3)], MISSING),
    ("a verdict goes back to missing", [get(2, block=OTHER), get(2, block=OTHER)], MISSING),
    ("a chunk is lost", [call("chunk", 1, block=BLOCK, index=5)], MISSING),
    (
        "the list of custody is short",
        [call("custody", 1, block=BLOCK, slot=8, chunks=WHOLE)],
        {"chunks": [[0, 31]]},
    ),
    ("the same bytes have two roots", [SUPPLY], {"root": "cc"}),
    ("a supply is refused with room to spare", [SUPPLY], {"status": 409}),
    ("a node that has not left refuses a supply", [SUPPLY], {**AGAIN, "error": "left_set"}),
    ("a confirmed set is lost", [status(3)], {"epoch": 7}),
    ("a sound disk has a fault", [status(3)], {"fault": "full"}),
    ("an event is false", [ANNOUNCED], {"proposer": 1}),
    ("an event is false", [*wipe(1), ANNOUNCED], {"type": "equivocation"}),
    ("a key signs two roots for a slot", [*wipe(0), tempt()], {"status": 200}),
    ("a key signs two roots for a slot", [note("twin_starts", 0), tempt(True)], {"status": 200}),
    ("a node publishes out of its turn", publish(8, OTHER, "bb", 3, status=403), {"status": 200}),
    (
        "a proposer is refused its turn",
        publish(8, BLOCK, ROOT),
        {"status": 403, "error": "out_of_turn"},
    ),
    (
        "a key signs two roots for a slot",
        [*(it for n in range(4) for it in wipe(n)), tempt()],
        {"status": 200},
    ),
    ("a drained block is lost", [*DRAINED, CENSUS], {"found": 31}),
    ("a drained block is lost", [*DRAINED, *wipe(1), CENSUS], {"found": 0}),
    ("a drained block is lost", [note("twin_starts", 0), *DRAINED, CENSUS], {"found": 0}),
    ("a drained block is lost", [*DRAINED, *refill(1), *refill(2), CENSUS], {"found": 0}),
    ("a drain is forgotten", DRAINED[:2], {"draining": False}),
    ("a draining node is ready", [DRAIN, status(3)], {"ready": True}),
    ("a draining node confirms a block", [DRAIN, {**SUPPLY, **AGAIN}], {"status": 200}),
    ("a call hangs", [get(3)], {"took": 16}),
    ("a node does not start", start(3), {"is_started": False}),
    ("a node does not stop cleanly", [note("stopped", 3, signal="TERM", code=0)], {"code": None}),
    ("a calm node is not ready", [call("settled", 3, is_ready=True)], {"is_ready": False}),
    ("a calm node does not answer", [INSISTED], {"took": 26}),
    ("a block does not come", [call("seek", 3, block=BLOCK, took=26)], MISSING),
    ("custody is not fetched again", [call("refill", 3, took=26, is_done=True)], {"is_done": 0}),
    ("a calm network gives no certificate", [call("certify", 0, error=None, **ASKED)], AGAIN),
]


def failures_of(lines):
    """The failures that no option hides. A line comes a second after the last, and then `took`."""
    checker, now = answers.Checker(), 0
    for line in [*START, *lines, note("end")]:
        began, now = now + 1, now + 1 + line.get("took", 0)
        times = {"t0": began} if "took" in line and "status" in line else {}
        checker.take({"t": now, "since": began, "began": began, **times, **line})
    return {it["kind"] for it in checker.failures if not it["is_timed"]}


class Forgeries(unittest.TestCase):
    def test_each_forgery_is_caught_and_no_true_record_is(self):
        for kind, (*lines, last), forged in CASES:
            with self.subTest(kind, forged=forged):
                self.assertEqual(failures_of([*lines, last]), set())
                self.assertIn(kind, failures_of([*lines, {**last, **forged}]))

    def test_each_check_of_answers_has_a_forgery(self):
        source = Path(answers.__file__).read_text()
        kinds = set(re.findall(r'"(an? [^"]+)"', source))
        self.assertGreater(len(kinds), 15)
        self.assertEqual(kinds - {kind for kind, _, _ in CASES}, set())


if __name__ == "__main__":
    unittest.main()
