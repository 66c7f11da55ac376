"""Judges lists, headers, readers, certificates and readiness by the blocks that were certified."""
# mypy: allow-untyped-calls

import math

import streams
from handover import Record
from world import Node, set_of

# "The list of a recent slot may still grow." A certified header has this long to reach a node.
NEWS_SECONDS = 3
# A node that a fault has kept from a header has this long to get it afterwards.
MEND_SECONDS = 12
# A node notices a cut within this time, and says "ask again" from then on.
NOTICE_SECONDS = 6
# After this long, a node with a current disk may be ready without the blocks of its downtime.
DOWNTIME_SECONDS = 15


class Checker(streams.Checker):
    """The whole checker: this class adds the last rules to those that it inherits."""

    def __init__(self) -> None:
        super().__init__()
        # For each slot: its certified blocks, with when each was first certified, and by whom.
        self.certified: dict[int, dict[str, tuple[float, list[int]]]] = {}
        self.launched_at: dict[int, float] = {}
        # For each fault of links, by its name and start: that start, its end, and the dropped pairs.
        self.link_faults: dict[tuple[int, float], tuple[float, float, list[list[int]]]] = {}

    # What has happened.

    def on_launch(self, record: Record, _: Node) -> None:
        self.launched_at[record["node"]] = record["t"]

    def on_links_change(self, record: Record, node: None) -> None:
        super().on_links_change(record, node)
        if record["pairs"]:
            self.link_faults[record["name"], record["t"]] = record["t"], math.inf, record["pairs"]

    def on_links_changed(self, record: Record, node: None) -> None:
        super().on_links_changed(record, node)
        for key, (began, ended, pairs) in self.link_faults.items() if record["is_mended"] else ():
            if key[0] == record["name"]:
                self.link_faults[key] = began, min(ended, record["t"]), pairs

    def is_shaken(self, number: int) -> bool:
        """True if the node was stopped, paused or cut off in the last ten seconds."""
        node = self.nodes[number]
        cuts = [cut for cut in self.cuts if number in cut[2]]
        return any(span[1] > self.now - 10 for span in node.stops + node.pauses + cuts)

    def has_heard_nobody(self, record: Record) -> bool:
        """True if this process has been deaf since its start, and is no quorum by itself."""
        number = record["node"]
        is_deaf = self.deaf_since.get(number, math.inf) <= self.launched_at.get(number, -math.inf)
        is_quorum = any(self.has_most_stake(number, it) for it in self.sets)
        return is_deaf and record["run"] == self.nodes[number].run and not is_quorum

    def on_publish(self, record: Record, node: Node) -> None:
        super().on_publish(record, node)
        if record.get("receipts") and self.knows_set(node, record["slot"], record["t0"]):
            blocks = self.certified.setdefault(record["slot"], {})
            blocks.setdefault(record["block"], (record["t"], [it for it, _ in record["receipts"]]))

    def signers_left(self, slot: int, block: str) -> list[int]:
        """The signers of a block's certificate that still have the disks for which they signed."""
        began = min(at for (other, _), at in self.attempts[block].items() if other == slot)
        _, signers = self.certified[slot][block]
        kept = [it for it in signers if self.nodes[it].disk_since < began]
        return [it for it in kept if not self.had_twin(it, began)]

    def undeniable(self, slot: int, asked_at: float) -> list[str]:
        """This slot's retained blocks that were certified well before a question."""
        return [
            block
            for block, (when, _) in self.certified.get(slot, {}).items()
            if when + NEWS_SECONDS < asked_at and self.is_retained(slot, self.now)
            if self.signers_left(slot, block)
        ]

    def must_be_known(self, turn: Record, asked_at: float) -> bool:
        return turn.get("block") in self.undeniable(turn["slot"], asked_at)

    def must_have_heard(self, record: Record, slot: int) -> list[str]:
        """Those of a slot's `undeniable` blocks whose headers no fault can have kept from a node."""
        blocks = self.undeniable(slot, record["t0"])
        return [block for block in blocks if self.has_heard_signer(record, slot, block)]

    def has_heard_signer(self, record: Record, slot: int, block: str) -> bool:
        number, (when, signers) = record["node"], self.certified[slot][block]
        since, left = max(when - 1, record["t0"] - MEND_SECONDS), self.signers_left(slot, block)
        # A node answers until it has noticed a cut, or has had the header by another link.
        path = self.upstream_of(number)
        senders = {*signers, self.proposers[slot], *path}
        for began, ended, pairs in self.link_faults.values():
            is_recent = began < when + NEWS_SECONDS and ended > when - 1
            is_recent &= record["t0"] < max(began, when) + NOTICE_SECONDS
            if is_recent and any(one in senders and other in path for one, other in pairs):
                return False
        reached = [it for it in left if self.was_within_reach(number, it, since)]
        node, validators = self.nodes[number], set_of(self.sets, slot)
        if validators["turns"] == "named" and (record["run"], slot) not in node.named:
            # It takes over a third of the stake to vouch for the header.
            return reached == signers
        if left == signers and validators is set_of(self.sets, self.last_slot()):
            # The node has had the header live, or every quorum that it has read since has a signer.
            return True
        return any(self.was_within_reach(it, number, since) for it in reached)

    def last_slot(self) -> int:
        return int(self.height_at(self.now) * self.rounds)

    def upstream_of(self, number: int) -> set[int]:
        """The node itself, and those through which it gets blocks if it is a follower."""
        found, due = set(), [number]
        while due:
            found.add(it := due.pop())
            if self.is_follower(it):
                due += {*self.network["upstreams"][it - self.network["validators"]]} - found
        return found

    def deny(self, record: Record, kind: str, slot: int, *facts: str | None) -> None:
        """Fails a node that has denied a certified block, with the facts that hint at a cause."""
        node, validators = self.nodes[record["node"]], set_of(self.sets, slot)
        is_unnamed = validators["turns"] == "named" and (record["run"], slot) not in node.named
        hints = {
            "it lacks the set": not self.knows_set(node, slot, record["t"]),
            "it was not told the proposer": is_unnamed,
            "it is not in the slot's set": record["node"] not in validators["members"],
        }
        facts += tuple(hint for hint, holds in hints.items() if holds)
        self.fail(record, kind, *facts)

    # Lists, headers and readers.

    def on_list(self, record: Record, node: Node) -> None:
        slot = record["slot"]
        if record["status"] == 404 and self.is_clearly_retained(record, record["t0"]):
            self.fail(record, "a retained slot is called expired")
        if record["status"] != 200:
            return
        for proposer, root in record["listed"]:
            self.add_signature({**record, "root": root}, proposer)
            if root in self.blocks and not self.was_offered(root, slot, proposer):
                self.fail(record, "a list has a block that nobody published there")
        if record["equivocated"] and not self.may_have_forgotten(slot):
            self.fail(record, "a list calls an honest proposer an equivocator")
        strangers = {*record["proposers"]} - {self.proposers[slot]}
        if strangers and self.knows_set(node, slot, record["t0"]):
            self.fail(record, "a list names a false proposer")
        accounted = {*record["unheard"], *(proposer for proposer, _ in record["listed"])}
        if accounted != {*record["proposers"]} | {it for it, _ in record["listed"]} or (
            record["knows_all"] and not record["proposers"]
        ):
            self.fail(record, "a list says that a proposer had no block")
        for block in self.must_have_heard(record, slot):
            self.counts["judged lists of slots"] += 1
            if [self.proposers[slot], self.roots[block]] not in record["listed"]:
                self.deny({**record, "block": block}, "a list lacks a certified block", slot)

    def is_clearly_retained(self, record: Record, asked_at: float) -> bool:
        is_misled = self.was_misled(record["node"], asked_at)
        return not is_misled and self.is_retained(record["slot"], self.now)

    def was_offered(self, root: str, slot: int, proposer: int | None = None) -> bool:
        return any(
            other == slot and proposer in (None, by)
            for block, its_root in self.roots.items()
            if its_root == root
            for other, by in self.attempts[block]
        )

    def on_header(self, record: Record, node: Node) -> None:
        super().on_header(record, node)
        block = record["block"]
        if record.get("error") == "missing" and self.has_heard_nobody(record):
            self.fail(record, "a node answers before it has heard a peer", "header")
        slots = [it for it in self.published[block] if block in self.must_have_heard(record, it)]
        if slots and record["status"] in (200, 404):
            self.counts["judged headers"] += 1
            if record["status"] == 404:
                self.deny(record, "a certified header is denied", max(slots))
            elif record["slot"] < max(slots):
                self.deny(record, "an older header hides a certified one", max(slots))

    def on_read(self, record: Record, node: Node) -> None:
        super().on_read(record, node)
        slot, verdict = record["slot"], record.get("verdict")
        if record.get("root") in self.blocks and not self.was_offered(record["root"], slot):
            self.fail(record, "a reader gets another slot's block")
        if verdict == "expired":
            if self.is_clearly_retained(record, record["began"]):
                self.fail(record, "a retained slot is called expired", "to a reader")
        elif verdict and self.undeniable(slot, record["began"]):
            self.counts["judged readers of old slots"] += 1
            if verdict == "abandoned":
                self.deny(record, "a certified block is called abandoned", slot, record["reason"])
            for block in self.undeniable(slot, record["began"]) if verdict == "missing" else []:
                debts = self.synced_debts(record["node"], block, record["began"])
                if any(it.is_whole and it.why == "receipt" for it in debts):
                    self.fail(record, "a block that is owed is called missing", "to a reader")

    # Certificates.

    def on_certificate(self, record: Record, node: Node) -> None:
        slot, block = record["slot"], record["block"]
        if record["status"] == 404 and block in self.must_have_heard(record, slot):
            self.deny(record, "a certified header is denied", slot, "for a certificate")
        if record["status"] != 200:
            return
        named_slot, proposer, root = record["subject"]
        if (named_slot, root) != (slot, self.roots[block]):
            self.fail(record, "a certificate is for another block")
        elif not self.was_offered(root, slot, proposer):
            self.fail(record, "a certificate is for another block", "that nobody published")
        elif record["receipts"] is not None:
            self.check_certificate(record, node, proposer)

    def on_verify(self, record: Record, node: Node) -> None:
        slot, status = record["slot"], record["status"]
        if status not in (200, 400, 422):
            return
        self.counts["judged verifications"] += 1
        if record["is_forged"]:
            if status == 200:
                self.fail(record, "a forged certificate verifies")
            return
        if status == 200 and record["shown"] != record["subject"]:
            self.fail(record, "a certificate verifies as another block's")
        validators = set_of(self.sets, slot)
        total = sum(validators["stakes"])
        if status != 200:
            kind = "a true certificate is refused"
        elif record["total_stake"] != total or 3 * record["signed_stake"] <= total:
            kind = "a certificate verifies with the wrong stake"
        elif record["threshold"] == "two_thirds" != record["met"]:
            kind = "a certificate has less stake than was asked for"
        else:
            return
        self.fail(record, kind)

    # Readiness.

    def on_status(self, record: Record, node: Node) -> None:
        if record.get("ready") and self.has_heard_nobody(record):
            self.fail(record, "a node answers before it has heard a peer", "ready")
        super().on_status(record, node)

    def on_share(self, record: Record, node: Node) -> None:
        """A validator that is ready has its share of the blocks from before its start."""
        number, slot = record["node"], record["slot"]
        launched_at = self.launched_at[number]
        is_member = number in set_of(self.sets, slot)["members"] and not self.is_follower(number)
        if not is_member or not self.must_be_known(record, launched_at):
            return
        certified_at, _ = self.certified[slot][record["block"]]
        if node.disk_since < certified_at and self.now > launched_at + DOWNTIME_SECONDS:
            return
        # It waits only for blocks that it can get, in sets that it has.
        holders = self.signers_left(slot, record["block"])
        is_reachable = any(self.was_within_reach(number, it, launched_at) for it in holders)
        if is_reachable and self.knows_set(node, slot, record["since"]):
            self.counts["judged shares of ready nodes"] += 1
            if not record["chunks"]:
                disk = "its disk was lost" * (node.disk_since > certified_at)
                self.deny(record, "a node is ready without its custody", slot, disk)
