"""What a record says has happened: the chain, the faults, and each node's state."""

import bisect
import collections
import itertools
import struct
from dataclasses import dataclass, field

from blake3 import blake3

# How long a node has to find that its disk works again, or that a clock has been put right.
RECOVER_SECONDS = 5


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


def stake_of(numbers: set[int], validators: dict) -> int:
    pairs = zip(validators["members"], validators["stakes"])
    return sum(stake for number, stake in pairs if number in numbers)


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
    told: tuple = ()  # if it has no slot: the highest height that each node had been told by then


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
    stops: list = field(default_factory=list)  # from when until when it had no process
    troubles: list = field(default_factory=list)  # [from when, until when, what ailed its disk]
    skews: list = field(default_factory=list)  # from when until when its clock was wrong
    saved_at: float = -1  # a time before the last save that it has confirmed
    backup: tuple = ({}, {})  # the debts and the sets that are in its last backup
    is_old: bool = False  # whether it runs the earlier release
    old_blocks: int = 0  # at most so many blocks were on its disk when it was upgraded
    refilled_at: float = -1  # when it last started, or had a verdict that nobody asked for
    is_promoted: bool = False
    announced: dict = field(default_factory=dict)  # block: {slot: when}, in this process
    headed: dict = field(default_factory=dict)  # block: when this process first named its slot
    unreported: dict = field(default_factory=dict)  # (block, slot): when a get returned it, or None
    reported: set = field(default_factory=set)  # (block, slot) of each `available` event
    asked: dict = field(default_factory=dict)  # block: when it was first asked for it, or given it
    placed: set = field(default_factory=set)  # the blocks that may have taken a stand-in's room


class World:
    def __init__(self):
        self.roots, self.blocks = {}, {}
        self.attempts = collections.defaultdict(dict)  # block: {(slot, node): when it began}
        self.published = collections.defaultdict(dict)  # block: {slot: (when, is certified)}
        self.unrefused = collections.defaultdict(collections.Counter)  # block: {slot: publishes}
        self.supplied = {}  # block: when first
        self.suppliers = set()  # (node, block)
        self.early_events = collections.defaultdict(list)  # of roots that no call has returned yet
        self.times, self.heights, self.proposers = [], [], {}
        self.cuts = []  # [from when, until when, one side]
        self.now = self.touched_at = 0
        self.dropped: dict[int, set] = {}  # the (sender, receiver) pairs of each cut or audit
        self.mending: set[int] = set()  # the cuts that may have ended
        self.mended_at: dict[tuple, float] = {}  # by pair
        self.deaf_since: dict[int, float] = {}  # the nodes that surely hear nobody

    # Time and the chain.

    def on_network(self, record, _):
        self.network = network = record["network"]
        self.features = record.get("features", [])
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

    def were_apart(self, one: int, other: int, start: float, end: float) -> bool:
        node = self.nodes[other]
        cuts = [cut[:2] for cut in self.cuts if (one in cut[2]) != (other in cut[2])]
        # A link outlasts a short pause or cut.
        spans = node.stops + [span for span in node.pauses + cuts if span[1] - span[0] > 2]
        return one != other and any(began <= end and start <= ended for began, ended in spans)

    def was_within_reach(self, one: int, other: int, start: float) -> bool:
        """True if nothing since then has kept the `other` node from serving this `one`."""
        node, pairs = self.nodes[other], {(one, other), (other, one)}
        ends = [end for _, end, *_ in node.stops + node.pauses + node.troubles]
        ends += [self.mended_at.get(pair, -1) for pair in pairs]
        return max(ends) < start and not any(pairs & it for it in self.dropped.values())

    def was_misled(self, number: int, start: float) -> bool:
        """True if slots go by a wrong clock at this node, an upstream, or a third of the stake."""
        ends = [max((end for _, end in it.skews), default=-1e9) for it in self.nodes]
        wrong = {it for it, end in enumerate(ends) if start <= end + RECOVER_SECONDS}
        has_third = any(3 * stake_of(wrong, it) > sum(it["stakes"]) for it in self.sets)
        is_near = number in wrong or bool(wrong) and self.is_follower(number)
        return self.is_clock and (is_near or has_third)

    def was_troubled(self, node, start, end, kinds=None):
        return any(
            began <= end and start <= ended + RECOVER_SECONDS and kind in (kinds or [kind])
            for began, ended, kind in node.troubles
        )

    def was_skewed(self, start):
        """Whether any clock has been wrong since then, in a network whose slots go by them."""
        ends = [ended for node in self.nodes for _, ended in node.skews]
        return self.is_clock and start <= max(ends, default=-1e9) + RECOVER_SECONDS

    def is_follower(self, number):
        return number >= self.network["validators"] and not self.nodes[number].is_promoted

    # Faults.

    def on_lose_disk(self, record, node):
        """A stopped node's backup is just a disk after a long stop, and owes what it owed."""
        debts, sets = node.backup if record["disk"] == "old" else ({}, {})
        node.disk_since, node.sets = record["t"], dict(sets)
        node.debts = collections.defaultdict(dict, {it: dict(debts[it]) for it in debts})

    def on_backup(self, record, node):
        debts = {block: dict(debts) for block, debts in node.debts.items()}
        node.backup = ({}, {}) if record["is_running"] else (debts, dict(node.sets))

    def on_swap(self, record, node):
        node.disk_since, node.sets = float("inf"), {}
        node.debts.clear()
        node.troubles.append([record["t"], float("inf"), "swap"])

    def on_swapped(self, record, node):
        node.disk_since = record["t"]
        next(it for it in reversed(node.troubles) if it[2] == "swap")[1] = record["t"]

    def on_trouble(self, record, node):
        node.troubles.append([record["t"], float("inf"), record["trouble"]])

    def on_trouble_ends(self, record, node):
        next(it for it in reversed(node.troubles) if it[2] != "swap")[1] = record["t"]

    def on_skew(self, record, node):
        node.skews.append([record["t"], float("inf")])

    def on_skew_ends(self, record, node):
        node.skews[-1][1] = record["t"]

    def on_promoted(self, _, node):
        node.is_promoted = True

    def on_cut(self, record, _):
        self.cuts.append([record["t"], float("inf"), record["nodes"]])

    def on_cut_ends(self, record, _):
        next(it for it in self.cuts if it[1:] == [float("inf"), record["nodes"]])[1] = record["t"]

    def on_links_change(self, record: dict, _: None) -> None:
        name = record["name"]
        if record["pairs"]:
            self.dropped[name] = {tuple(pair) for pair in record["pairs"]}
            self.mending.discard(name)
        else:
            self.mending.add(name)
            deaf = self.find_deaf()
            self.deaf_since = {it: at for it, at in self.deaf_since.items() if it in deaf}

    def on_links_changed(self, record: dict, _: None) -> None:
        if record["is_mended"]:
            self.mended_at.update(dict.fromkeys(self.dropped.pop(record["name"], ()), record["t"]))
        else:
            deaf = self.find_deaf(record["name"])
            self.deaf_since = dict.fromkeys(deaf, record["t"]) | self.deaf_since

    def find_deaf(self, *names: int) -> set[int]:
        """The nodes that one of these cuts, or else any cut, keeps from hearing all others."""
        cuts = [self.dropped[it] for it in {*(names or self.dropped)} - self.mending]
        numbers = range(len(self.nodes))
        return {
            number
            for number, pairs in itertools.product(numbers, cuts)
            if all((other, number) in pairs for other in numbers if other != number)
        }

    def on_stopping(self, record: dict, node: Node) -> None:
        node.stops.append([record["t"], float("inf")])

    def on_pause(self, record, node):
        node.pauses.append([record["t"], float("inf")])

    def on_resume(self, record, node):
        node.pauses[-1][1] = record["t"]

    def on_file(self, record, node):
        node.filed = record["sets"]
