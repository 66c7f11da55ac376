"""The checker: what each node has confirmed and owes, and which answers that rules out.

It reads a record line by line, and knows only the documents. Where it cannot tell whether a
promise applies, it takes it not to. Ages go by the chain's true height, and no node is told more.
"""

import bisect
import collections
import itertools
import struct
from dataclasses import dataclass, field

from blake3 import blake3

# Failures that look like these bugs are labelled. Take a label out when its bug is mended.
KNOWN = {"W1", "W2"}
# These say that something was late, or rest on how long a step takes. A busy machine can cause them.
TIMED = {
    "a block does not come",
    "a block that is owed is not given without peers",
    "a call hangs",
    "a calm network gives no certificate",
    "a calm node is not ready",
    "a node does not start",
    "a node does not stop cleanly",
    "an event never comes",
    "an expired block is called missing",
    "custody is not fetched again",
    "old blocks are not deleted",
}
TEN_MINUTES = 600
# A verdict comes before its save, which has this long.
SAVE_SECONDS = 5
# How long a calm network has to be ready, to bring a block or to certify one. 12 s are promised.
SEEK_SECONDS = 25
# A call that takes this much longer than it may has hung, however busy the machine is.
HANG_SECONDS = 15


def layout(length):
    """k, and the length of a chunk."""

    def fit(count):
        return 64 * max(1, -(-length // (64 * count)))

    size = max(min(fit(32), 1408), fit(32768))
    return max(32, -(-length // size)), size


def k_of(block):
    return layout(int(block.split(":")[1]))[0]


def runs_of(indexes):
    groups = itertools.groupby(enumerate(indexes), lambda pair: pair[1] - pair[0])
    return [[run[0][1], run[-1][1] + 1] for run in (list(group) for _, group in groups)]


def indexes_of(runs):
    return {index for start, end in runs for index in range(start, end)}


def set_of(sets, slot):
    return next((set for set in reversed(sets) if set["slot"] <= slot), sets[0])


def proposer_of(set, slot):
    """By docs/protocol.md. There is none where the chain names proposers."""
    if set["turns"] == "listed":
        return set["members"][slot % len(set["members"])]
    if set["turns"] == "stake":
        seed = bytes.fromhex(set["seed"]) + struct.pack(">Q", slot)
        lot = blake3(seed, derive_key_context="swell 1 schedule").digest()
        sums = list(itertools.accumulate(set["stakes"]))
        return set["members"][bisect.bisect(sums, int.from_bytes(lot[:16], "big") % sums[-1])]


@dataclass
class Debt:
    """Chunks that a node owes from `since`, until both its last `height` and `time` are past."""

    why: str
    since: float
    height: int
    time: float
    chunks: list
    is_whole: bool
    run: int | None = None  # a verdict binds only the process that gave it
    facts: tuple = ()


@dataclass
class Node:
    run: int = 0
    disk_since: float = -1
    told: dict = field(default_factory=dict)  # the last slot told to each process
    named: dict = field(default_factory=dict)  # (process, slot): when
    debts: dict = field(default_factory=lambda: collections.defaultdict(dict))
    verdicts: dict = field(default_factory=dict)  # block: when this process first and last had it
    sets: dict = field(default_factory=dict)  # first slot: when it was confirmed
    filed: list = field(default_factory=list)
    signed: dict = field(default_factory=dict)  # slot: (block, when)
    pauses: list = field(default_factory=list)
    announced: dict = field(default_factory=dict)  # block: {slot: when}, in this process
    unreported: dict = field(default_factory=dict)  # (block, slot): when a get returned it, or None
    reported: set = field(default_factory=set)  # (block, slot) of each `available` event
    asked: set = field(default_factory=set)  # the blocks that it was ever asked for, or given


class Model:
    def __init__(self):
        self.roots, self.blocks = {}, {}
        self.attempts = collections.defaultdict(dict)  # block: {(slot, node): when it began}
        self.published = collections.defaultdict(dict)  # block: {slot: (when, is certified)}
        self.supplied = {}  # block: when first
        self.early_events = collections.defaultdict(list)  # of roots that no call has returned yet
        self.times, self.heights, self.proposers = [], [], {}
        self.failures, self.counts = [], collections.Counter()
        self.now = self.touched_at = 0

    def take(self, record):
        self.now = record["t"]
        node = self.nodes[record["node"]] if "node" in record else None
        getattr(self, f"on_{record['op']}", lambda *_: None)(record, node)
        self.counts[record["op"]] += 1
        if record["op"] in ("get", "supply", "publish", "start") and record.get("timeout") != 0:
            self.touched_at = record["t"]
        if "t0" in record and record["op"] not in ("seek", "settled", "refill", "certify"):
            self.check_answered(record, node)
            self.check_reported(record, node)

    def fail(self, record, kind, *facts, known=None, is_timed=False):
        facts = [fact for fact in facts if fact]
        if record.get("node", 0) >= self.network["validators"]:
            facts.append("follower")
        height, known = self.height_at(record["t"]), known if known in KNOWN else None
        failure = {"kind": kind, "facts": facts, "known": known, "height": height, "record": record}
        self.failures.append({**failure, "is_timed": is_timed or kind in TIMED})

    # Time and the chain.

    def on_network(self, record, _):
        self.network = network = record["network"]
        self.retention, self.rounds = network["retention"], network["rounds"]
        self.is_clock, self.pace = network["kind"] == "clock", network["pace_ms"] / 1000
        self.nodes = [Node() for _ in network["habits"]]
        self.sets = [{"slot": 0, **network["first_set"]}]

    def on_begin(self, record, _):
        self.times.append(record["t"])
        self.heights.append(record["slot"] // self.rounds)
        self.proposers[record["slot"]] = record["proposer"]

    def on_turn(self, record, _):
        self.proposers[record["slot"]] = record["proposer"]

    def on_set(self, record, _):
        self.sets.append(record["set"])

    def height_at(self, time):
        if self.is_clock:
            return int(time / self.pace)
        begun = bisect.bisect(self.times, time)
        return self.heights[begun - 1] if begun else 0

    def is_retained(self, slot, time):
        return self.height_at(time) < slot // self.rounds + self.retention

    def latest_slot(self, block):
        return max(self.published[block], default=None)

    def is_member(self, number, time):
        slot = self.height_at(time) * self.rounds
        return number in set_of(self.sets, slot)["members"]

    def has_expired(self, first_slot, spare=0):
        """Whether all the slots of this set have, and `spare` heights more."""
        ends = [set["slot"] + spare * self.rounds for set in self.sets if set["slot"] > first_slot]
        return bool(ends) and not self.is_retained(ends[0], self.now)

    def is_behind(self, node, run, time):
        return not self.is_clock and node.told.get(run, 0) // self.rounds < self.height_at(time)

    def has_most_stake(self, number, set):
        return 3 * dict(zip(set["members"], set["stakes"])).get(number, 0) >= 2 * sum(set["stakes"])

    def knows_set(self, node, slot, time):
        """Whether the node had confirmed this slot's set by then, and that has not expired."""
        set = set_of(self.sets, slot)
        is_given = node.sets.get(set["slot"], time) < time and slot >= node.filed[0]
        return is_given and self.is_retained(slot, self.now)

    def was_paused(self, node, start, end):
        return any(began <= end and start <= ended for began, ended in node.pauses)

    # Processes and disks.

    def on_start(self, record, node):
        node.run, node.verdicts = record["run"], {}
        node.announced, node.unreported, node.reported = {}, {}, set()
        node.sets.update({slot: record["t"] for slot in node.filed if slot not in node.sets})
        if not record["is_started"]:
            self.fail(record, "a node does not start")

    def on_stopped(self, record, node):
        if record["code"] != {"TERM": 0, "KILL": -9}[record["signal"]]:
            self.fail(record, "a node does not stop cleanly", f"code {record['code']}")

    def on_crashed(self, record, _):
        self.fail(record, "a node has crashed", f"code {record['code']}")

    def on_log(self, record, _):
        word = next(word for word in ("panicked", "banned", "ERROR") if word in record["line"])
        # A reload complains of a file that leaves out the API's sets, and takes its new one.
        if "the roster was not reloaded" not in record["line"]:
            self.fail(record, "the log has an alarm", word)

    def on_lose_disk(self, record, node):
        node.disk_since, node.sets = record["t"], {}
        node.debts.clear()

    def on_pause(self, record, node):
        node.pauses.append([record["t"], float("inf")])

    def on_resume(self, record, node):
        node.pauses[-1][1] = record["t"]

    def on_file(self, record, node):
        node.filed = record["sets"]

    def check_answered(self, record, node):
        allowed = record.get("timeout", 0) / 1000 + SEEK_SECONDS * record.get("wait", 0)
        took = record["t"] - record["t0"] - allowed
        if took > HANG_SECONDS and not self.was_paused(node, record["t0"], record["t"]):
            self.fail(record, "a call hangs", record["op"])
        if record["status"] in (400, 413, 422, 500, 507) or record.get("is_right") is False:
            self.fail(record, "a wrong answer", record["op"], record.get("error", "wrong bytes"))

    # Slots, names and sets.

    def on_tell(self, record, node):
        if record["status"] == 204:
            node.told[record["run"]] = max(record["slot"], node.told.get(record["run"], 0))

    def on_name(self, record, node):
        if record["status"] == 204:
            node.named.setdefault((record["run"], record["slot"]), record["t"])
        elif record["status"] == 409 and self.knows_set(node, record["slot"], record["t0"]):
            self.fail(record, "a true proposer's name is refused")

    def on_give(self, record, node):
        if record["status"] == 204 and record["t0"] > node.disk_since:
            node.sets.setdefault(record["slot"], record["t"])
        elif record.get("error") == "epoch_order" and not self.has_expired(record["slot"]):
            self.fail(record, "a set is refused")

    def on_status(self, record, node):
        if record["status"] != 200 or record["t0"] < node.disk_since:
            return
        if record.get("is_quiet") and self.now - self.touched_at > 1.6 * self.retention * self.pace:
            self.counts["judged disks"] += 1
            if record["custody_blocks"] or record["custody_bytes"]:
                self.fail(record, "old blocks are not deleted")
        for slot in {*record["sets"]} & {*node.filed}:
            node.sets.setdefault(slot, record["t"])
        slot, is_sure = record["slot"], self.is_clock or record["run"] in node.told
        if is_sure and self.knows_set(node, slot, record["t0"]):
            self.counts["judged sets"] += 1
            if record["epoch"] != set_of(self.sets, slot)["slot"]:
                self.fail(record, "a confirmed set is lost")
            elif record["fault"] and "too slow" not in record["fault"]:
                self.fail(record, "a sound disk has a fault", record["fault"][:30])

    # Debts.

    def owe(self, number, block, why, since, base, slot=None, chunks=None, **details):
        """`base` is a time before the save. With no `slot`, the retention is counted from then."""
        node, k = self.nodes[number], k_of(block)
        if base <= node.disk_since:
            return
        height = self.height_at(base) if slot is None else slot // self.rounds
        has_time = self.network["retained"] is None and not self.is_clock
        chunks = chunks or [[0, k]]
        is_whole = sum(end - start for start, end in chunks) >= k
        time = base + TEN_MINUTES - 1 if has_time else 0
        debt = Debt(why, since, height + self.retention - 1, time, chunks, is_whole, **details)
        node.debts[block].setdefault((why, debt.height, str(chunks), debt.run), debt)

    def debts_of(self, number, block, start=None):
        """What was owed from `start` until now."""
        node, height = self.nodes[number], self.height_at(self.now)
        return [
            debt
            for debt in node.debts.get(block, {}).values()
            if (height <= debt.height or self.now <= debt.time)
            and debt.since < (self.now if start is None else start)
            and debt.run in (None, node.run)
        ]

    def owed_by(self, number, within=float("inf")):
        """The whole blocks that a node owes, by when that ends."""
        node, ends = self.nodes[number], []
        for block in node.debts:
            debts = [debt for debt in self.debts_of(number, block) if debt.is_whole]
            ends += [(max(self.seconds_left(it) for it in debts), block)] if debts else []
        return [block for left, block in sorted(ends) if left <= within]

    def seconds_left(self, debt):
        heights = debt.height - self.height_at(self.now)
        return max(heights * self.pace, debt.time - self.now)

    def ending(self, number, now):
        """The debts that end within a few heights, each as (node, block, last height)."""
        self.now, ends, node = now, set(), self.nodes[number]
        for block in list(node.debts):
            owed = self.debts_of(number, block, float("inf"))
            if not owed:
                del node.debts[block]
            elif max(self.seconds_left(it) for it in owed) <= max(3 * self.pace, 0.5):
                ends.add((number, block, max(debt.height for debt in owed)))
        return ends

    def default(self, record, kind, debts):
        """A node has not given what it owes."""
        whys = sorted({debt.why for debt in debts})
        facts = sorted({fact for debt in debts for fact in debt.facts})
        # The save that follows a verdict, and the event of a stand-in's, may have been slow.
        is_timed = {*whys} <= {"verdict", "stand-in"}
        self.fail(record, kind, "owed by " + "+".join(whys), *facts, is_timed=is_timed)

    def learn_root(self, record):
        block, root = record["block"], record["root"]
        if self.roots.setdefault(block, root) != root:
            self.fail(record, "the same bytes have two roots")
        self.blocks.setdefault(root, block)
        for event in self.early_events.pop(root, []):
            self.on_event(event, self.nodes[event["node"]])

    def on_supply(self, record, node):
        node.asked.add(record["block"])
        if record["status"] == 409 and len(node.asked) < 100:
            self.fail(record, "a supply is refused with room to spare")
        slots = node.announced.get(record["block"], {}) if record["run"] == node.run else {}
        first_live = (self.height_at(record["t"]) - 1) * self.rounds
        live = [when for slot, when in slots.items() if slot >= first_live]
        if record["status"] == 409 and min(live, default=1e9) < record["t0"]:
            self.fail(record, "a supply of a live block is refused")
        if record["status"] == 200:
            self.learn_root(record)
            self.supplied.setdefault(record["block"], record["t0"])
            told = node.told.get(record["run"], 0) // self.rounds
            is_behind = self.is_behind(node, record["run"], record["t0"])
            block = record["block"]
            is_its_height = any(slot // self.rounds >= told for slot, _ in self.attempts[block])
            facts = ("behind",) * is_behind + ("of its own height",) * (is_behind and is_its_height)
            self.owe(record["node"], block, "supply", record["t"], record["t0"], facts=facts)

    # Publishing.

    def on_publishing(self, record, _):
        self.attempts[record["block"]].setdefault((record["slot"], record["node"]), record["t"])

    def on_publish(self, record, node):
        slot, block, number = record["slot"], record["block"], record["node"]
        set, knows_set = set_of(self.sets, slot), self.knows_set(node, slot, record["t0"])
        error = record.get("error")
        signed, signed_at = node.signed.get(slot, (None, 0))
        if record["status"] == 200 or error in ("not_dispersed", "cannot_disperse"):
            if signed not in (None, block):
                known = signed_at < node.disk_since and "W2"
                self.fail(record, "two blocks are signed for a slot", known=known)
            if knows_set and self.proposers.get(slot) != number:
                self.fail(record, "a node publishes out of its turn")
            node.signed.setdefault(slot, (block, record["t"]))
        elif error == "out_of_turn" and knows_set and self.proposers.get(slot) == number:
            if set["turns"] != "named" or node.named.get((record["run"], slot), 1e9) < record["t0"]:
                self.fail(record, "a proposer is refused its turn")
        elif error in ("already_signed", "wrong_time") and signed == block:
            later = sum(other > slot for other in node.signed)
            is_current = self.is_clock or node.told.get(record["run"], -1) >= slot
            is_on_disk = node.disk_since < signed_at < record["t0"]
            if is_on_disk and knows_set and later < 40 and is_current:
                self.fail(record, "the same bytes are refused", error)
        if record["status"] != 200:
            return
        self.learn_root(record)
        when, was_certified = self.published[block].get(slot, (record["t"], False))
        self.published[block][slot] = (when, was_certified or record["wait"])
        if record["wait"]:
            self.check_certificate(record, node, set, knows_set)

    def check_certificate(self, record, node, set, knows_set):
        slot, block = record["slot"], record["block"]
        stakes, signers = dict(zip(set["members"], set["stakes"])), dict(record["receipts"])
        is_sound = (
            record["node"] not in signers
            and all(len(indexes_of(chunks)) >= k_of(block) for chunks in signers.values())
            and 3 * sum(stakes.get(signer, 0) for signer in signers) > sum(stakes.values())
        )
        self.counts["judged certificates"] += 1
        if not is_sound:
            known = not knows_set and "W1"
            self.fail(record, "a certificate is not valid", known=known)
        base = min(at for (other, _), at in self.attempts[block].items() if other == slot)
        for signer, chunks in signers.items():
            self.owe(signer, block, "receipt", record["t"], base, slot, chunks)

    # Events.

    def on_event(self, record, node):
        type, number, slot = record["type"], record["node"], record.get("slot")
        if type in ("invalid", "equivocation") or record.get("valid") is False:
            known = type == "equivocation" and any(it.disk_since > 0 for it in self.nodes) and "W2"
            return self.fail(record, "an event is false", type, known=known)
        if not (block := self.blocks.get(record.get("root"))):
            return self.early_events[record.get("root")].append(record)
        began = [at for (other, _), at in self.attempts[block].items() if other == slot]
        if type in ("announced", "available", "dispersed", "missing") and not began:
            return self.fail(record, "an event is false", type, "of a slot that had no such block")
        if type == "announced" and (slot, record["proposer"]) not in self.attempts[block]:
            self.fail(record, "an event is false", type, "by another proposer")
        # A time before it happened. The event may have waited out a pause.
        pauses = [start for start, end in node.pauses if end > record["t"] - 2]
        base = min([record["t"], *pauses]) - 1
        if record["run"] == node.run:
            self.follow_events(record, node, block)
        if type == "custody" and number >= self.network["validators"]:
            self.fail(record, "an event is false", type)
        elif type == "custody" and record["run"] == node.run:
            # With no such publication it is a stand-in's.
            why, base, slot = ("custody", min(began), slot) if began else ("stand-in", base, None)
            self.owe(number, block, why, record["t"], base, slot, record["chunks"])
        elif type == "available" and record["run"] == node.run:
            self.on_verdict(node, block, record["t"])
            if not self.was_paused(node, record["t"], float("inf")):
                facts = ("outside the set",) * (number not in set_of(self.sets, slot)["members"])
                since = record["t"] + SAVE_SECONDS
                details = {"run": node.run, "facts": facts}
                self.owe(number, block, "verdict", since, min(began), slot, **details)

    def follow_events(self, record, node, block):
        slot = record.get("slot")
        if record["type"] == "announced":
            node.announced.setdefault(block, {})[slot] = record["t"]
            if record["node"] in set_of(self.sets, slot)["members"]:
                node.unreported[block, slot] = None
        elif record["type"] == "available":
            node.unreported.pop((block, slot), None)
            node.reported.add((block, slot))
        elif record["type"] == "missing":
            debts = self.debts_of(record["node"], block, record["t"] - 2)
            is_held = any(debt.is_whole and debt.why != "verdict" for debt in debts)
            is_held &= not self.was_paused(node, record["t"] - 3, record["t"])
            if is_held or (block, slot) in node.reported:
                fact = "missing, of a block that it has"
                self.fail(record, "an event is false", fact, is_timed=True)

    def check_reported(self, record, node):
        """An announced block that a get has since returned must have its `available` event."""
        if record["op"] == "status" and record.get("ready") and record["run"] == node.run:
            for (block, slot), when in list(node.unreported.items()):
                if when and when + HANG_SECONDS < record["t0"]:
                    del node.unreported[block, slot]
                    is_owed = self.is_retained(slot, self.now)
                    if is_owed and not self.was_paused(node, when, self.now):
                        self.fail({**record, "block": block, "slot": slot}, "an event never comes")

    def on_verdict(self, node, block, time):
        node.verdicts[block] = (node.verdicts.get(block, (time,))[0], time)

    # Reads.

    def judged_debts(self, record, node):
        """What the node owed during a read. A pause may have held up the save of a verdict."""
        debts = self.debts_of(record["node"], record["block"], record["t0"])
        return [
            debt
            for debt in debts
            if debt.run is None
            or not self.was_paused(node, debt.since - SAVE_SECONDS, debt.since)
            and debt.run == record["run"]
        ]

    def on_chunk(self, record, node):
        debts = self.judged_debts(record, node)
        debts = [debt for debt in debts if record["index"] in indexes_of(debt.chunks)]
        self.counts["judged chunks"] += bool(debts and record["status"])
        if debts and record["status"] == 404:
            self.default(record, "a chunk is lost", debts)

    def on_custody(self, record, node):
        if record["status"] != 200:
            return
        listed, debts = indexes_of(record["chunks"]), self.judged_debts(record, node)
        self.counts["judged lists"] += bool(debts)
        if short := [debt for debt in debts if not indexes_of(debt.chunks) <= listed]:
            self.default(record, "the list of custody is short", short)
        is_validator = record["node"] < self.network["validators"]
        if listed and is_validator and record["t0"] > node.disk_since:
            height = record["slot"] // self.rounds + self.retention - 1
            is_whole = len(listed) >= k_of(record["block"])
            debt = Debt("list", record["t"], height, 0, record["chunks"], is_whole)
            node.debts[record["block"]].setdefault(("list", debt.height, str(debt.chunks)), debt)

    def knows_retained(self, record, node):
        """The retained slots for which this process had announced the block."""
        slots = node.announced.get(record["block"], {}) if record["run"] == node.run else {}
        known = [slot for slot, when in slots.items() if when < record["t0"]]
        attempts = self.attempts[record["block"]]
        known = [slot for slot in known if (slot, self.proposers.get(slot)) in attempts]
        return [slot for slot in known if self.is_retained(slot, record["t"])]

    def on_header(self, record, node):
        debts = self.debts_of(record["node"], record["block"], record["t0"])
        height = self.height_at(record["t"])
        has_signed = any(debt.why == "receipt" and height <= debt.height for debt in debts)
        if record["status"] == 404 and has_signed:
            self.fail(record, "a header is lost", "after a receipt")
        slots = self.knows_retained(record, node)
        tried = {slot for slot, _ in self.attempts[record["block"]]}
        if record["status"] == 200 and record["slot"] not in tried:
            self.fail(record, "a wrong answer", "header")
        elif slots and (record["status"] == 404 or record.get("slot", max(slots)) < max(slots)):
            self.fail(record, "a header is lost")

    def on_get(self, record, node):
        block, error = record["block"], record.get("error")
        node.asked.add(block)
        debts = [debt for debt in self.judged_debts(record, node) if debt.is_whole]
        if debts and record["status"]:
            self.counts["judged gets" + " while cut off" * ("is_alone" in record)] += 1
        is_current = record["run"] == node.run
        if record["status"] == 503 and debts:
            since = record.get("since", record["t0"])
            debts = [debt for debt in debts if debt.since < since]
            if debts and record["t"] > since + 12 and not self.was_paused(node, since, record["t"]):
                self.default(record, "a block that is owed is not given without peers", debts)
        elif record.get("is_unlinked") and error in ("missing", "expired"):
            # One that has two thirds of a set's stake needs nobody's word.
            if not any(self.has_most_stake(record["node"], set) for set in self.sets):
                self.fail(record, "a node answers before it has heard a peer", error)
        elif record["status"] == 200 and is_current:
            self.on_verdict(node, block, record["t"])
            for slot, when in node.announced.get(block, {}).items():
                if when < record["t0"] and node.unreported.get((block, slot), 1) is None:
                    node.unreported[block, slot] = record["t"]
        elif error in ("missing", "expired") and debts:
            self.default(record, f"a block that is owed is called {error}", debts)
        elif error == "expired":
            self.check_expired(record, node, block)
        elif error == "missing" and is_current:
            self.check_missing(record, node, block)

    def check_expired(self, record, node, block):
        self.counts["judged expiries"] += 1
        slots = [slot for slot, (when, _) in self.published[block].items() if when < record["t0"]]
        if not slots or not self.is_retained(max(slots), record["t"]):
            return
        if record["slot"] in (None, max(slots)):
            heights = [slot // self.rounds for slot, _ in self.attempts[block]]
            heights += [self.height_at(self.supplied[block])] if block in self.supplied else []
            is_repeat = min(heights) < max(slots) // self.rounds
            certified = "certified" if self.published[block][max(slots)][1] else ""
            is_unaware = record["slot"] is None and not self.knows_retained(record, node)
            repeat = "of repeated bytes" * (is_repeat and is_unaware)
            self.fail(record, "a retained block is called expired", certified, repeat)

    def check_missing(self, record, node, block):
        self.counts["judged misses"] += 1
        first, last = node.verdicts.get(block, (float("inf"), 0))
        # If the bytes were published again since its verdict, it may truly be missing them.
        if first < record["t0"] and all(at < first for at in self.attempts[block].values()):
            self.fail(record, "a verdict goes back to missing")
        elif record["slot"] is not None:
            height = self.height_at(record["t0"])
            if not self.is_clock:
                height = min(height, node.told.get(record["run"], 0) // self.rounds)
            if height > record["slot"] // self.rounds + self.retention + 40:
                self.fail(record, "an expired block is called missing")

    # What a calm network owes.

    def is_served(self, number, since=None):
        """Those through which a node gets blocks: itself as a validator, or else its upstreams."""
        validators = self.network["validators"]
        nodes = [number] if number < validators else self.network["upstreams"][number - validators]
        times = (self.now if since is None else since, self.now)
        return [
            node
            for node in nodes
            if all(self.is_member(node, time) for time in times)
            or node >= validators and self.is_served(node, since)
        ]

    def sources(self, number, block, since, holder=None):
        """The nodes from which this one must have been able to get a block all the while."""
        served = self.is_served(number, since)
        validators, sources = range(self.network["validators"]), []
        for other in validators if served and number in validators else served:
            debts = [debt for debt in self.debts_of(other, block, since) if debt.is_whole]
            debts = [debt for debt in debts if debt.why != "verdict"]
            if self.is_served(other, since):
                is_kept = other != number and other in self.network["archives"]
                sources += [other] if debts or is_kept else []
            elif any(debt.why == "receipt" for debt in debts):
                sources.append(other)
        return [source for source in sources if holder in (None, source)]

    def is_owed_to_all(self, turn):
        """Whether this slot's block was published, is retained, and is on a disk that was kept."""
        block, slot = turn.get("block"), turn["slot"]
        if slot not in self.published.get(block, {}) or not self.is_retained(slot, self.now):
            return False
        if self.published[block][slot][1]:
            debts = (self.debts_of(number, block) for number in range(len(self.nodes)))
            return any(debt.why == "receipt" for debt in itertools.chain(*debts))
        return self.nodes[turn["proposer"]].disk_since < self.published[block][slot][0]

    def can_certify(self, proposer, slot):
        set = set_of(self.sets, slot)
        others = [stake for it, stake in zip(set["members"], set["stakes"]) if it != proposer]
        is_recent = sum(other > slot for other in self.nodes[proposer].signed) < 40
        return is_recent and 2 * sum(others) > sum(set["stakes"])

    def on_refill(self, record, node):
        self.counts["judged refills"] += 1
        if not record["is_done"] and record["t"] - record["t0"] > SEEK_SECONDS:
            self.fail(record, "custody is not fetched again")

    def on_certify(self, record, node):
        self.counts["judged dispersals"] += 1
        if record["error"] and self.is_retained(record["slot"], record["t"]):
            then = {*set_of(self.sets, record["slot"])["members"]} - {record["node"]}
            is_replaced = not any(self.is_member(member, record["t"]) for member in then)
            is_repeat = len(self.attempts[record["block"]]) > 1 and not is_replaced
            facts = [record["error"], "of repeated bytes" * is_repeat]
            facts += ["the others of its set have all left" * is_replaced]
            self.fail(record, "a calm network gives no certificate", *facts)

    def on_settled(self, record, _):
        if self.is_served(record["node"], record["t0"]):
            self.counts["judged readiness"] += 1
            if not record["is_ready"]:
                self.fail(record, "a calm node is not ready")

    def on_seek(self, record, _):
        sources = self.sources(record["node"], record["block"], record["t0"], record.get("holder"))
        self.counts["judged fetches"] += bool(sources)
        if sources and record["status"] != 200 and record["t"] - record["t0"] > SEEK_SECONDS:
            facts = [f"last said {record['error']}", *record.get("facts", ())]
            facts += ["from a leaver"] * (not any(map(self.is_served, sources)))
            self.fail(record, "a block does not come", *facts)
