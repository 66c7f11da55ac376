"""Checks the promises that outlive a disk: a drain's handover, and the return of a node's pins."""
# mypy: allow-untyped-calls

import collections
import dataclasses
import math
from typing import Any

from model import SAVE_SECONDS, Model
from world import Debt, Node, indexes_of, k_of, stake_of

Record = dict[str, Any]
# How long a drain may take in a network with no faults.
DRAIN_SECONDS = 60


@dataclasses.dataclass
class Drain:
    """One node's drain, from the first request until it is cancelled or the disk goes."""

    asked_at: float
    confirmed_at: float = math.inf


@dataclasses.dataclass
class Loss:
    """A disk that was lost without a drain, until its node has refilled with all others in reach."""

    number: int
    lost_at: float
    refilled_at: float = math.inf


class Handover(Model):
    def __init__(self) -> None:
        super().__init__()
        # By the time at which each drain was asked for.
        self.last_safe_at: dict[float, float] = {}
        self.drains: dict[int, Drain] = {}
        # The debts of drained nodes, by block, with when the drain began. The others owe these.
        self.handed: dict[str, list[tuple[float, Debt]]] = collections.defaultdict(list)
        # The debts for supplies that each node had when it last lost its disk.
        self.lost_pins: dict[int, dict[str, list[Debt]]] = {}
        self.safe_to_wipe: set[int] = set()
        self.losses: list[Loss] = []

    def is_due(self, debt: Debt) -> bool:
        return bool(self.height_at(self.now) <= debt.height or self.now <= debt.time)

    def synced_debts(self, number: int, block: str, since: float | None = None) -> list[Debt]:
        return [debt for debt in self.debts_of(number, block, since) if debt.run is None]

    def on_custody(self, record: Record, node: Node) -> None:
        if record.get("chunks") and record["slot"] is None:
            self.fail(record, "a list of custody names no slot")
            record = {**record, "slot": 0}
        super().on_custody(record, node)

    # Lost disks.

    def on_lose_disk(self, record: Record, node: Node) -> None:
        self.lost_pins[record["node"]] = {
            block: [debt for debt in debts.values() if debt.why == "supply"]
            for block, debts in node.debts.items()
        }
        self.forget_disk(record["node"], is_safe=record["node"] in self.safe_to_wipe)
        super().on_lose_disk(record, node)

    def on_swap(self, record: Record, node: Node) -> None:
        self.forget_disk(record["node"], is_safe=False)
        super().on_swap(record, node)

    def on_swapped(self, record: Record, node: Node) -> None:
        self.forget_disk(record["node"], is_safe=False)
        super().on_swapped(record, node)

    def forget_disk(self, number: int, is_safe: bool) -> None:
        self.drains.pop(number, None)
        self.safe_to_wipe.discard(number)
        if not is_safe:
            self.losses.append(Loss(number, self.now))

    def note_refill(self, number: int, asked_at: float) -> None:
        others = [it for it in range(len(self.nodes)) if it != number and not self.is_follower(it)]
        for loss in self.losses:
            is_open = loss.number == number and loss.lost_at < asked_at < loss.refilled_at
            if is_open and all(self.was_within_reach(number, it, loss.lost_at) for it in others):
                loss.refilled_at = self.now

    def losses_since(self, time: float) -> list[Loss]:
        return [it for it in self.losses if it.lost_at >= time]

    def may_have_lost_confirmers(self, since: float) -> bool:
        """True if enough disks to have confirmed a drain have since been without data at once."""
        losses = self.losses_since(since)
        return any(
            self.can_confirm({it.number for it in losses if it.lost_at <= time < it.refilled_at})
            for time in {it.lost_at for it in losses}
        )

    def can_confirm(self, lost: set[int]) -> bool:
        for validators in self.sets:
            total, most = sum(validators["stakes"]), max(validators["stakes"])
            if 3 * stake_of(lost, validators) > min(total, 2 * (total - most)):
                return True
        return False

    def handed_debts(self, block: str) -> list[Debt]:
        due = [it for it in self.handed.get(block, []) if self.is_due(it[1])]
        return [debt for since, debt in due if not self.may_have_lost_confirmers(since)]

    def pins_to_restore(self, number: int, block: str, since: float) -> list[Debt]:
        """A validator's lost pins of this block, if another within reach has kept the block."""
        if self.is_follower(number):
            return []
        holders = {*self.sources(number, block, since)} - {number}
        is_kept = any(it.is_whole for n in holders for it in self.synced_debts(n, block, since))
        return [debt for debt in self.lost_pins[number][block] if is_kept and self.is_due(debt)]

    def on_repinned(self, record: Record, node: Node) -> None:
        block = record["block"]
        if not (debts := self.pins_to_restore(record["node"], block, record["since"])):
            return
        self.counts["judged pins"] += 1
        if len(indexes_of(record["chunks"])) < k_of(block):
            self.fail(record, "a node is ready without a block that it was supplied with")
            return
        for debt in debts:
            again = dataclasses.replace(debt, since=self.now, facts=(*debt.facts, "restored"))
            node.debts[block]["restored", debt.height, debt.time] = again

    # Drains.

    def is_draining(self, number: int, since: float) -> bool:
        return number in self.drains and self.drains[number].confirmed_at < since

    def judged_debts(self, record: Record, node: Node) -> list[Debt]:
        debts: list[Debt] = super().judged_debts(record, node)
        drain = self.drains.get(record["node"])
        if not drain or record["op"] != "custody":
            return debts
        # A draining node serves a block that has come since, but to list it would confirm it.
        return [it for it in debts if it.run is None or it.since - SAVE_SECONDS < drain.asked_at]

    def on_drain(self, record: Record, node: Node) -> None:
        drain = self.drains.setdefault(record["node"], Drain(record["t0"]))
        if record["status"] == 200 and record["t0"] > node.disk_since:
            drain.confirmed_at = min(drain.confirmed_at, record["t"])

    def on_cancelling(self, record: Record, _: Node) -> None:
        self.drains.pop(record["node"], None)
        self.safe_to_wipe.discard(record["node"])

    def on_drain_state(self, record: Record, node: Node) -> None:
        number = record["node"]
        if record["status"] != 200 or not self.is_draining(number, record["t0"]):
            return
        if not record["draining"]:
            self.fail(record, "a drain is forgotten")
        elif record["safe_to_wipe"]:
            self.counts["judged drains"] += 1
            self.safe_to_wipe.add(number)
            self.last_safe_at[self.drains[number].asked_at] = self.now
            for block in node.debts:
                since = self.drains[number].asked_at
                self.handed[block] += [(since, it) for it in self.synced_debts(number, block)]

    def on_drain_timeout(self, record: Record, node: Node) -> None:
        number = record["node"]
        # A validator that has all of the stake has nobody to hand over to.
        has_peers = all(
            any(stake and it != number for it, stake in zip(s["members"], s["stakes"], strict=True))
            for s in self.sets
        )
        # Nobody takes over a follower's supplied blocks, so its drain waits for them to expire.
        debts = (it for block in node.debts for it in self.synced_debts(number, block))
        must_wait = self.is_follower(number) and any(it.why == "supply" for it in debts)
        if has_peers and not must_wait and self.is_served(number, self.now - DRAIN_SECONDS):
            self.fail(record, "a calm drain does not end", is_timed=True)

    def on_supply(self, record: Record, node: Node) -> None:
        if record["status"] == 200 and self.is_draining(record["node"], record["t0"]):
            self.fail(record, "a draining node confirms a block", "supply")
        if record.get("error") == "left_set":
            self.counts["judged refusals by leavers"] += 1
            number, since = record["node"], record["t0"]
            is_told = self.knows_set(node, self.height_at(since) * self.rounds, since)
            is_member = self.is_member(number, since) and self.is_member(number, record["t"])
            # A clock that is far ahead may put a member beyond a later set that lacks it.
            if self.is_follower(number) or is_told and is_member and "clocks" not in self.features:
                self.fail(record, "a node that has not left refuses a supply")
        elif record.get("error") != "draining" or not {"drains", "echoes"} & {*self.features}:
            super().on_supply(record, node)

    def on_status(self, record: Record, node: Node) -> None:
        if record.get("ready") and self.is_draining(record["node"], record["t0"]):
            self.fail(record, "a draining node is ready")
        if record.get("ready") and record["t0"] > node.disk_since:
            self.note_refill(record["node"], record["t0"])
        super().on_status(record, node)

    def owe(
        self, number: int, block: str, why: str, since: float, base: float, *rest: Any, **more: Any
    ) -> None:
        # The receipt of a block that was first published after the drain began is a new promise.
        if why in ("receipt", "custody") and self.is_draining(number, base):
            record = {"node": number, "t": since, "block": block}
            self.fail(record, "a draining node confirms a block", why)
        super().owe(number, block, why, since, base, *rest, **more)

    def handed_over(self, within: float = math.inf) -> list[str]:
        """The blocks that the network owes for drained nodes, and for `within` seconds at most."""
        return [
            block
            for block in self.handed
            if (debts := self.handed_debts(block)) and max(map(self.seconds_left, debts)) <= within
        ]

    def on_census(self, record: Record, _: Node) -> None:
        """Every node was asked for chunks. Only a 404 shows that a node lacks one."""
        if debts := self.handed_debts(record["block"]):
            needed = k_of(record["block"]) if any(it.is_whole for it in debts) else 1
            is_short, is_sure = record["found"] < needed, {*record["statuses"]} <= {200, 404}
            self.counts["judged handovers"] += is_sure or not is_short
            if is_short and is_sure:
                whys = "+".join(sorted({debt.why for debt in debts}))
                self.fail(record, "a drained block is lost", f"owed by {whys}")
