"""What a record says has happened, arranged for the checks."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property

from record import Entry, Sets

# A host is timed if it is live from this long before a publish until this long after it.
BEFORE_S, AFTER_S = 6, 4
# The faults during which a process cannot answer its clients.
SILENT = {"kill", "term", "storm", "pause", "wipe", "drained", "restore", "rot", "power"}


class Facts:
    def __init__(self, entries: list[Entry]) -> None:
        self.of: dict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.of[f"{entry['type']} event" if "type" in entry else entry["kind"]].append(entry)
        roster = self.of["roster"][-1]
        self.sets, self.genesis = Sets(roster["file"]), float(roster["genesis"])
        self.slot_s = float(roster["file"]["slot_ms"] / 1000)
        self.retained_slots = int(roster["file"]["retained_slots"])
        self.hosts = self.of["host"]
        self.keys = [host["key"] for host in self.hosts]
        self.twins = {index for index, key in enumerate(self.keys) if self.keys.count(key) > 1}
        self.liars = {host["host"] for host in self.hosts if host["role"] == "liar"}
        self.confirmed = {it["root"]: it for it in self.ok("publish") + self.ok("supply")}
        self.headers = {it["root"]: it for it in self.of["announced event"]}
        end = max((it["before_slot"] for it in self.of["inconsistent"]), default=0)
        self.inconsistent = {root for root, it in self.headers.items() if it["slot"] < end}
        self.attempts: dict[tuple[int, str], list[Entry]] = defaultdict(list)
        for entry in self.of["publish"]:
            self.attempts[entry["slot"], self.keys[entry["host"]]].append(entry)
        self.gets: dict[tuple[int, str], list[Entry]] = defaultdict(list)
        for entry in self.of["get"]:
            self.gets[entry["host"], entry["root"]].append(entry)

    def ok(self, kind: str) -> list[Entry]:
        return [entry for entry in self.of[kind] if entry["status"] == 200]

    def expiry(self, slot: int) -> float:
        return self.genesis + (slot + self.retained_slots) * self.slot_s

    def faults(self, start: float, end: float) -> list[Entry]:
        # An outage of the testnet's is noticed up to half a second late.
        return [
            it
            for it in self.of["fault"]
            if it["t"] - 0.5 * (it["what"] == "power") <= end and start <= it["end"]
        ]

    def away(self, start: float, end: float) -> set[int]:
        return {host for fault in self.faults(start, end) for host in fault["hosts"]}

    def could_answer(self, call: Entry) -> bool:
        faults = self.faults(call["t"], call["end"])
        stops = [it for it in self.of["stop"] if it["t"] <= call["end"] and call["t"] <= it["end"]]
        is_silent = any(it["what"] in SILENT and call["host"] in it["hosts"] for it in faults)
        return not is_silent and all(it["host"] != call["host"] for it in stops)

    def share(self, hosts: set[int], slot: int) -> float:
        stakes = self.sets.at(slot).stakes(slot)
        keys = {self.keys[host] for host in hosts}
        return float(sum(stakes.get(key, 0) for key in keys) / sum(stakes.values()))

    def is_member(self, host: int, slot: int) -> bool:
        return self.keys[host] in self.sets.at(slot).keys

    def was_ready(self, host: int, at: float) -> bool:
        answers = [it for it in self.of["ready"] if it["host"] == host and it["end"] <= at]
        return bool(answers) and answers[-1]["status"] == 200

    @cached_property
    def timed(self) -> list[tuple[Entry, set[int]]]:
        """Blocks of live, ready proposers with at most 30% away, each with its live receivers."""
        roots = {(it["slot"], it["proposer"]): root for root, it in self.headers.items()}
        blocks = []
        for block in self.of["publish"]:
            at, slot, proposer = block["written"][-1], block["slot"], block["host"]
            if block["status"] not in (200, 504):
                continue
            members = {host for host in range(len(self.hosts)) if self.is_member(host, slot)}
            away = self.away(at - BEFORE_S, at + AFTER_S) & members
            if proposer in away or len(away) > 0.3 * len(members):
                continue
            if self.was_ready(proposer, block["t"]):
                block = {"root": roots.get((slot, self.keys[proposer])), **block}
                blocks.append((block, members - away - self.twins - self.liars - {proposer}))
        return blocks

    @cached_property
    def pairs(self) -> list[Entry]:
        """The time from a block's last byte until each live validator's client has it."""
        pairs = []
        for block, hosts in self.timed:
            at = block["written"][-1]
            recent = self.faults(at - 30, at + AFTER_S)
            for host in hosts:
                gets = self.gets[host, block["root"]]
                if any(it["why"] == "vote" for it in gets):
                    got = min((it["end"] for it in gets if it["status"] == 200), default=math.inf)
                    is_back = any(host in it["hosts"] for it in recent)
                    state = "just back" if is_back else "others fail" if recent else "calm"
                    about = {name: block[name] for name in ("root", "slot", "size", "how")}
                    pairs.append({"t": at, "host": host, "s": got - at, "state": state, **about})
        return pairs

    @cached_property
    def debts(self) -> dict[tuple[int, int, str], list[Entry]]:
        """What each disk of each host has confirmed of each root."""
        debts = defaultdict(list)
        for it in self.of["custody event"] + self.ok("supply"):
            chunks = (it.get("receipt") or {}).get("chunks", [])
            if it["slot"] is not None:
                debts[it["host"], it["disk"], it["root"]].append({**it, "chunks": chunks})
        for block in self.ok("publish"):
            for receipt in block["certificate"]["receipts"]:
                host = self.keys.index(receipt["signer"])
                changes = [it["t"] for it in self.of["disk"] if it["host"] == host]
                disk = sum(at < block["t"] for at in changes)
                if host not in self.twins and disk == sum(at < block["end"] for at in changes):
                    debts[host, disk, block["root"]].append({**block, "chunks": receipt["chunks"]})
        return debts

    def owed(self, call: Entry) -> list[Entry]:
        """The confirmations that bind the node throughout a call."""
        debts = self.debts.get((call["host"], call["disk"], call["root"]), [])
        return [d for d in debts if d["end"] < call["t"] and call["end"] < self.expiry(d["slot"])]

    def is_out_of_reach(self, block: Entry, asker: int) -> bool:
        """True of a supply at a follower, which serves only its own followers, or at a twin,
        which may be standing by. Also true if its only disk was later lost without a drain."""
        if block["kind"] != "supply":
            return False
        is_aside = block["host"] in self.twins or self.hosts[block["host"]]["role"] == "follower"
        return (is_aside and asker != block["host"]) or any(
            (it["host"], it["disk"]) == (block["host"], block["disk"] + 1)
            and it["what"] != "drained"
            for it in self.of["disk"]
        )

    def waits(self) -> Iterator[Entry]:
        """Each run of gets with which a client kept asking one process for a confirmed block."""
        for (_, root), gets in self.gets.items():
            began = None
            asks = [it for it in gets if it["why"] in ("vote", "pin", "sweep")]
            for get, following in zip(asks, [*asks[1:], None], strict=False):
                began = began or get["t"]
                if get["status"] in (0, 200) or not following or following["t"] > get["end"] + 1:
                    if root in self.confirmed:
                        yield {**get, "t": began}
                    began = None
