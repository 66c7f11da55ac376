"""What a record says has happened: the processes, their faults, and how far the chain had come."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from functools import cached_property

from .calls import parsed


class Rules:
    """The roster's settings under which one process ran."""

    def __init__(self, roster):
        self.slot_s = roster["slot_ms"] / 1000
        self.genesis = roster["genesis_unix_ms"] / 1000 if "genesis_unix_ms" in roster else None
        self.rounds = roster.get("rounds_per_height", 1)
        self.retained = roster.get("retained_slots", max(100, int(600 / self.slot_s)))
        self.retention_s = self.retained * self.slot_s
        self.expires_by_slots_alone = self.genesis is None and "retained_slots" in roster

    def slot_by_clock(self, time):
        return 0 if self.genesis is None else max(0, int((time - self.genesis) / self.slot_s))

    def first_slot_without(self, slot):
        """The first slot in which a block of `slot` may be gone."""
        return (slot // self.rounds + self.retained) * self.rounds


def process_of(entry):
    return entry["node"], entry["run"]


class History:
    def __init__(self, entries, blocks, slack_s, tally=None):
        self.blocks, self.slack_s = blocks, slack_s
        self.tally = Counter() if tally is None else tally
        self._kinds, self._routes = defaultdict(list), defaultdict(list)
        for entry in sorted(entries, key=lambda it: it["t"]):
            entry = parsed(entry) if entry["kind"] == "call" else entry
            self._kinds[entry["kind"]].append(entry)
            self._routes[entry.get("route")].append(entry)
        self.starts = {process_of(it): it for it in self.of("start")}
        self._rules = {
            key: Rules(it["roster"]) for key, it in self.starts.items() if "roster" in it
        }
        self.liars = {it["key"] for it in self.of("liar")}

    def of(self, *kinds):
        return [entry for kind in kinds for entry in self._kinds[kind]]

    def calls(self, *routes):
        """The calls of these routes, or of all, that went to a process of the rig's."""
        calls = (
            [it for route in routes for it in self._routes[route]] if routes else self.of("call")
        )
        return [it for it in calls if process_of(it) in self._rules]

    def answers(self, *routes):
        """The calls that the build under test must answer for, and no earlier release."""
        return [it for it in self.calls(*routes) if self.is_current(it)]

    def is_current(self, entry):
        return self.starts.get(process_of(entry), {}).get("is_current", False)

    def successes(self, *routes):
        return [it for it in self.calls(*routes) if it["status"] == 200]

    def events(self, *types):
        return [it for it in self.of("event") if it["event"]["type"] in types]

    def key_of(self, entry):
        return self.starts[process_of(entry)]["key"]

    def rules_of(self, entry):
        return self._rules[process_of(entry)]

    def processes(self, start, end):
        """The `start` entries of the processes that may have run at some moment of this time."""
        return [
            it
            for process, it in self.starts.items()
            if it["t"] <= end and start <= self._ends.get(process, math.inf) and "roster" in it
        ]

    @cached_property
    def _ends(self):
        return {process_of(it): it["end"] for it in self.of("stop", "exit")}

    def end_of(self, start):
        """When the process ended, or infinity."""
        return self._ends.get(process_of(start), math.inf)

    # The chain.

    @cached_property
    def _told(self):
        calls = self.calls("advance")
        return [it["t"] for it in calls], [
            0,
            *itertools.accumulate((it["slot"] for it in calls), max),
        ]

    def highest_slot(self, rules, time):
        """No node had been told a later slot by then, or read one from its clock."""
        times, slots = self._told
        ahead_s = max((it["seconds"] for it in self.of("skew") if it["t"] <= time), default=0)
        return max(slots[bisect.bisect(times, time)], rules.slot_by_clock(time + max(0, ahead_s)))

    def is_retained(self, slot, call):
        """The last slot is left out, since a call takes time to reach its node."""
        rules = self.rules_of(call)
        return self.highest_slot(rules, call["end"]) + 1 < rules.first_slot_without(slot)

    def proposers(self, slot):
        """By docs/proposers.md, for listed turns. None if the record has no `schedule`."""
        if not self.of("schedule"):
            return None
        turns, count = (self.of("schedule")[0][it] for it in ("turns", "per_slot"))
        return {turns[(slot * count + nth) % len(turns)] for nth in range(count)}

    @cached_property
    def sets(self):
        """Every validator set that a process was given: the entry that did so, and the set."""
        filed = [(it, one) for it in self.of("start", "reload") for one in it.get("sets", [])]
        calls = (it for it in self.calls("give") if it["status"] in (204, None))
        return filed + [(it, it["asked"]) for it in calls if isinstance(it.get("asked"), dict)]

    @cached_property
    def offers(self):
        """The publishes and streams, by key and slot."""
        offers = defaultdict(list)
        for call in self.calls("publish", "write_stream"):
            offers[self.key_of(call), call["slot"]].append(call)
        return offers

    def offers_to(self, reader):
        """The offers that a stream's reader may have heard of. None if a liar may have made one."""
        named = {reader["query"].get("proposer")} - {None} or self.proposers(reader["slot"])
        keys = named or {it["key"] for it in self.of("start")} | self.liars
        offers = [it for key in keys for it in self.offers.get((key, reader["slot"]), [])]
        return None if keys & self.liars else [it for it in offers if it["t"] < reader["end"]]

    # Faults.

    def has_kept_its_disk(self, node, start, end):
        return not any(
            it["node"] == node and start <= it["t"] <= end for it in self.of("disk_lost")
        )

    def disk_losses(self, node, start, end):
        """The losses that may have cost a node anything. Damaged pages are none."""
        lost = (it for it in self.of("disk_lost") if it["node"] == node and not it.get("pages"))
        return [it for it in lost if start <= it["t"] <= end]

    def damaged_pages(self, node, start, end):
        """Each may have cost the node a part of one block."""
        lost = (it for it in self.of("disk_lost") if it["node"] == node)
        return sum(it.get("pages") or 0 for it in lost if start <= it["t"] <= end)

    def is_excused_by_damage(self, excused, node, root, start, end):
        """Whether a page that was damaged in this time is left to explain the loss of a block.
        `excused` has the roots that each node's pages have explained so far."""
        has_page = len(excused[node] | {root}) <= self.damaged_pages(node, -math.inf, end)
        if has_page and self.damaged_pages(node, start, end):
            excused[node].add(root)
            return True
        return False

    def had_a_disk_fault(self, node, start, end):
        faults = [it for it in self.of("disk_fault") if it["node"] == node and it["t"] <= end]
        before = [it for it in faults if it["t"] < start]
        return len(before) < len(faults) or bool(before and before[-1]["fault"])

    @cached_property
    def _interruptions(self):
        entries = defaultdict(list)
        for it in sorted(self.of("stop", "exit", "pause", "resume"), key=lambda it: it["t"]):
            entries[process_of(it)].append(it)
        return entries

    def was_running(self, call):
        """Whether the call's process was neither ended nor paused while the call lasted."""
        process, paused_at = process_of(call), math.inf
        for it in self._interruptions[process]:
            if it["t"] > call["end"]:
                break
            if it["kind"] in ("stop", "exit") or it["kind"] == "resume" and it["t"] >= call["t"]:
                return False
            paused_at = it["t"] if it["kind"] == "pause" else math.inf
        return paused_at == math.inf
