"""The checker: what each node has confirmed and owes, and which answers that rules out.

It reads a record line by line, and knows only the documents. Where it cannot tell whether a
promise applies, it takes it not to. Ages go by the chain's true height, and no node is told more.
"""

import collections
import itertools

from world import Debt, World, indexes_of, k_of, set_of, stake_of

# These rest on a step that takes under a few seconds, so a busy machine can cause them.
TIMED = {"a calm validator loses every turn", "old blocks are not deleted"}
# A publish that fails with one of these has signed nothing.
REFUSALS = "out_of_turn wrong_time already_signed catching_up draining standby".split()
TEN_MINUTES = 600
# A verdict comes before its save, which has this long.
SAVE_SECONDS = 5
# How long a calm network has to be ready, to bring a block or to certify one. 12 s are promised.
SEEK_SECONDS = 25
# A call that takes this much longer than it may has hung, however busy the machine is.
HANG_SECONDS = 15


class Model(World):
    def __init__(self):
        super().__init__()
        self.failures, self.counts = [], collections.Counter()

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

    def fail(self, record, kind, *facts, is_timed=False):
        facts = [fact for fact in facts if fact]
        if self.nodes[record["node"]].is_old:
            return self.counts.update(["failures of the earlier release"])
        if self.is_follower(record["node"]):
            facts.append("follower")
        height = self.height_at(record["t"])
        failure = {"kind": kind, "facts": facts, "height": height, "record": record}
        self.failures.append({**failure, "is_timed": is_timed or kind in TIMED})

    # Processes and disks.

    def on_start(self, record, node):
        if node.is_old:
            node.old_blocks = len({*self.attempts, *self.supplied})
        node.run, node.verdicts, node.is_old = record["run"], {}, record.get("is_old", False)
        node.announced, node.unreported, node.reported = {}, {}, set()
        node.headed = {}
        node.refilled_at = record["t"]
        for stop in node.stops:
            stop[1] = min(stop[1], record["t"])
        node.sets.update({slot: record["t"] for slot in node.filed if slot not in node.sets})
        if not record["is_started"]:
            self.fail(record, "a node does not start")

    def on_stopped(self, record, node):
        if record["code"] != {"TERM": 0, "KILL": -9}[record["signal"]]:
            self.fail(record, "a node does not stop cleanly", f"code {record['code']}")

    def on_crashed(self, record, _):
        self.fail(record, "a node has crashed", f"code {record['code']}")

    def on_log(self, record, node):
        word = next(word for word in ("panicked", "banned", "ERROR") if word in record["line"])
        # A reload complains of a file that leaves out the API's sets, and takes its new one.
        is_true = "the roster was not reloaded" in record["line"]
        is_true |= word == "ERROR" and bool(node.troubles)
        if not is_true and "old" not in self.network or word == "panicked":
            self.fail(record, "the log has an alarm", word)

    def check_answered(self, record, node):
        allowed = record.get("timeout", 0) / 1000 + SEEK_SECONDS * record.get("wait", 0)
        took = record["t"] - record["t0"] - allowed
        if took > HANG_SECONDS and not self.was_paused(node, record["t0"], record["t"]):
            self.fail(record, "a call hangs", record["op"])
        if record["status"] == 507 and self.was_troubled(node, record["t0"], record["t"]):
            return
        if record["op"] == "verify" and record["status"] in (400, 422):
            return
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
            # The blocks of disk formats 3 and 4 stay for the longest retention that there is.
            has_bytes = record["custody_bytes"] and not node.old_blocks
            if record["custody_blocks"] > node.old_blocks or has_bytes:
                self.fail(record, "old blocks are not deleted")
        for slot in {*record["sets"]} & {*node.filed}:
            node.sets.setdefault(slot, record["t"])
        slot, is_sure = record["slot"], self.is_clock or record["run"] in node.told
        is_unread = self.was_troubled(node, record["t0"], record["t"], ["reads", "dead"])
        is_sure &= not (is_unread and record["fault"])
        if is_sure and self.knows_set(node, slot, record["t0"]):
            self.counts["judged sets"] += 1
            if record["epoch"] != set_of(self.sets, slot)["slot"]:
                self.fail(record, "a confirmed set is lost")
            elif record["fault"] and "too slow" not in record["fault"]:
                # A fault stands until a save succeeds, or a signature if it is about that.
                signed_at = max((when for _, when in node.signed.values()), default=-1)
                since = signed_at if "sign" in record["fault"] else node.saved_at
                if not self.was_troubled(node, min(since, record["t0"]), record["t"]):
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
        debt.facts += ("to the earlier release",) * node.is_old
        if slot is None and not self.is_clock:
            debt.told = tuple(max(it.told.values(), default=0) // self.rounds for it in self.nodes)
        key = why, debt.height, int(time), str(chunks), debt.run, debt.told
        node.debts[block].setdefault(key, debt)
        if why != "verdict":
            node.saved_at = max(node.saved_at, base)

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

    def is_over_for_quorum(self, number: int, debt: Debt) -> bool:
        """True if the chain had left a quorum behind when this debt began, as no real one can,
        and the debt is over by the highest height of any validator that the node could reach."""
        if not debt.told:
            return False
        span = debt.since - 1, debt.since + 1
        heard = max(
            height
            for other, height in enumerate(debt.told)
            if other == number
            or not (self.is_follower(other) or self.were_apart(number, other, *span))
        )
        set, first = set_of(self.sets, heard * self.rounds), debt.height - self.retention + 1
        stakes = zip(set["members"], set["stakes"])
        lagging = sum(stake for other, stake in stakes if debt.told[other] < first)
        is_over = self.height_at(self.now) >= heard + self.retention
        return is_over and 3 * lagging >= 2 * sum(set["stakes"]) and self.now > debt.time

    def default(self, record, kind, debts):
        """A node has not given what it owes."""
        # A later get of a pinned block adds no time to the pin.
        pinned = {debt.height for debt in debts if debt.told and debt.why != "verdict"}
        first = [debt for debt in debts if debt.why != "verdict" or debt.height not in pinned]
        if all(self.is_over_for_quorum(record["node"], debt) for debt in first):
            return self.counts.update(["reads of pins from heights that were out of reach"])
        if self.nodes[record["node"]].is_old:
            del self.nodes[record["node"]].debts[record["block"]]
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

    def on_asking(self, record, node):
        """A get takes room from when it begins, unless the node has the proposer's header."""
        if not self.knows_retained({"t0": record["t"], **record}, node):
            node.placed.add(record["block"])

    def on_supply(self, record, node):
        node.asked.setdefault(record["block"], record["t0"])
        if record["status"] != 409:
            node.placed.add(record["block"])
        elif len(node.placed) < 100:
            self.fail(record, "a supply is refused with room to spare")
        slots = node.announced.get(record["block"], {}) if record["run"] == node.run else {}
        first_live = (self.height_at(record["t"]) - 1) * self.rounds
        live = [when for slot, when in slots.items() if slot >= first_live]
        if record["status"] == 409 and min(live, default=1e9) < record["t0"]:
            self.fail(record, "a supply of a live block is refused")
        if record["status"] == 200:
            self.learn_root(record)
            self.supplied.setdefault(record["block"], record["t0"])
            self.suppliers.add((record["node"], record["block"]))
            told = node.told.get(record["run"], 0) // self.rounds
            is_behind = self.is_behind(node, record["run"], record["t0"])
            block = record["block"]
            is_its_height = any(slot // self.rounds >= told for slot, _ in self.attempts[block])
            facts = ("behind",) * is_behind + ("of its own height",) * (is_behind and is_its_height)
            # `1192605` wrote nothing if it had the block, so it has nothing to hand on.
            if not node.is_old or not self.attempts[block] and node.asked[block] == record["t0"]:
                self.owe(record["node"], block, "supply", record["t"], record["t0"], facts=facts)

    # Publishing.

    def on_publishing(self, record, _):
        self.attempts[record["block"]].setdefault((record["slot"], record["node"]), record["t"])
        self.unrefused[record["block"]][record["slot"]] += 1

    def on_publish(self, record, node):
        slot, block, number = record["slot"], record["block"], record["node"]
        set, knows_set = set_of(self.sets, slot), self.knows_set(node, slot, record["t0"])
        error = record.get("error")
        if error in REFUSALS:
            self.unrefused[block][slot] -= 1
        signed, signed_at = node.signed.get(slot, (None, 0))
        if record["status"] == 200 or error in ("not_dispersed", "cannot_disperse"):
            if signed not in (None, block):
                self.signs_again(record, number, "two blocks are signed for a slot")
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
            is_current &= not self.was_skewed(record["t0"])
            if is_on_disk and knows_set and later < 40 and is_current:
                self.fail(record, "the same bytes are refused", error)
        if record["status"] != 200:
            return
        self.learn_root(record)
        when, was_certified = self.published[block].get(slot, (record["t"], False))
        self.published[block][slot] = (when, was_certified or record["wait"])
        if record["wait"]:
            self.check_certificate(record, node, number)

    def check_certificate(self, record, node, proposer):
        slot, block, set = record["slot"], record["block"], set_of(self.sets, record["slot"])
        signers, thirds = dict(record["receipts"]), 1 + (record.get("threshold") == "two_thirds")
        is_sound = (
            proposer not in signers
            and all(len(indexes_of(chunks)) >= k_of(block) for chunks in signers.values())
            and 3 * stake_of({*signers}, set) > thirds * sum(set["stakes"])
        )
        self.counts["judged certificates"] += 1
        if not is_sound:
            self.fail(record, "a certificate is not valid")
        base = min(at for (other, _), at in self.attempts[block].items() if other == slot)
        for signer, chunks in signers.items():
            self.owe(signer, block, "receipt", record["t"], base, slot, chunks)

    # Events.

    def on_event(self, record, node):
        type, number, slot = record["type"], record["node"], record.get("slot")
        if type == "equivocation":
            return self.on_equivocation(record)
        if type == "invalid" or record.get("valid") is False:
            return self.fail(record, "an event is false", type)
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
        if type == "verdict" and block not in node.asked:
            node.refilled_at = record["t"]
        if record["run"] == node.run:
            self.follow_events(record, node, block)
        if type == "custody" and self.is_follower(number):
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
        # A header that was read from the disk is not announced again.
        if record["type"] in ("announced", "available"):
            node.headed.setdefault(block, record["t"])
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
        """What the node owed during a read. A fault may have held up the save of a verdict."""
        debts = self.debts_of(record["node"], record["block"], record["t0"])
        return [
            debt
            for debt in debts
            if debt.run is None
            or not all(
                self.was_paused(node, it - SAVE_SECONDS, it) for it in (debt.since, record["t0"])
            )
            and not self.was_troubled(node, debt.since - SAVE_SECONDS, debt.since)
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
        if listed and not self.is_follower(record["node"]) and record["t0"] > node.disk_since:
            # A stand-in has its node's slot, and goes with its lease if the clock was wrong.
            if (
                self.is_clock
                and node.skews
                and record["slot"] not in self.published[record["block"]]
            ):
                return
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
        node.asked.setdefault(block, record["t0"])
        self.on_asking(record, node)
        debts = [debt for debt in self.judged_debts(record, node) if debt.is_whole]
        if debts and record["status"]:
            self.counts["judged gets" + " while cut off" * ("is_alone" in record)] += 1
        is_current = record["run"] == node.run
        if record["status"] == 503 and debts:
            since = record.get("since", record["t0"])
            debts = [debt for debt in debts if debt.since < since]
            is_excused = self.was_paused(node, since, record["t"])
            is_excused |= self.was_troubled(node, since, record["t"], ["reads", "dead"])
            if debts and record["t"] > since + 12 and not is_excused:
                self.default(record, "a block that is owed is not given without peers", debts)
        elif record.get("is_unlinked") and error in ("missing", "expired"):
            # One that has two thirds of a set's stake needs nobody's word.
            if not any(self.has_most_stake(record["node"], set) for set in self.sets):
                self.fail(record, "a node answers before it has heard a peer", error)
        elif record["status"] == 200 and is_current:
            if block not in node.verdicts and not self.attempts[block]:
                self.owe_fetched(record, node, block)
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

    def owe_fetched(self, record, node, block):
        """A block that nobody has published is kept for the retention from when the node got it."""
        number, base = record["node"], self.supplied[block]
        # One that has refilled since the supply, or serves followers, may have got it unasked.
        if node.refilled_at < base and not self.is_followed(number):
            base = node.asked[block]
        since = record["t"] + SAVE_SECONDS
        self.owe(number, block, "verdict", since, base, run=node.run, facts=("fetched",))

    def check_expired(self, record, node, block):
        self.counts["judged expiries"] += 1
        if record["slot"] is None:
            return self.fail(record, "a get that names no slot says expired")
        slots = [slot for slot, (when, _) in self.published[block].items() if when < record["t0"]]
        is_misled = self.was_misled(record["node"], record["t0"])
        if not slots or is_misled or record["slot"] != max(slots):
            return
        if not self.is_retained(max(slots), record["t"]):
            debts = (self.debts_of(other, block, record["t0"]) for other in range(len(self.nodes)))
            if any(it.why == "receipt" and self.now < it.time for it in itertools.chain(*debts)):
                self.fail(record, "a block is called expired within its ten minutes")
        else:
            certified = "certified" if self.published[block][max(slots)][1] else ""
            self.fail(record, "a retained block is called expired", certified)

    def check_missing(self, record, node, block):
        self.counts["judged misses"] += 1
        first, last = node.verdicts.get(block, (float("inf"), 0))
        slots = [slot for slot, _ in self.attempts[block]]
        # A supply elsewhere does not prolong a copy that came earlier, or that came with a header.
        came_with_header = node.headed.get(block, first + 1) <= first
        is_elsewhere = came_with_header and (record["node"], block) not in self.suppliers
        if self.supplied.get(block, first) < first and not is_elsewhere:
            slots.append(self.height_at(self.supplied[block]) * self.rounds)
        if record["slot"] is None and slots and not self.is_retained(max(slots), record["t"]):
            # Only a get that names a slot can be told that the block has expired.
            return
        # If the bytes were published again since its verdict, it may truly be missing them.
        has_verdict = first < record["t0"] and all(at < first for at in self.attempts[block].values())
        is_retained = any(self.is_retained(slot, record["t"]) for slot in slots)
        is_retained &= not self.was_misled(record["node"], record["t0"])
        # Where the chain tells the slots, the default retention also promises ten minutes.
        is_young = self.network["retained"] is None and not self.is_clock
        if has_verdict and is_retained:
            self.fail(record, "a verdict goes back to missing")
        elif record["slot"] is not None and not self.was_skewed(record["t0"]) and not is_young:
            height = self.height_at(record["t0"])
            if not self.is_clock:
                height = min(height, node.told.get(record["run"], 0) // self.rounds)
                if self.is_follower(record["node"]):
                    # A slot that is far beyond those of its upstreams expires nothing.
                    ups = self.network["upstreams"][record["node"] - self.network["validators"]]
                    told = [slot for it in ups for slot in self.nodes[it].told.values()]
                    height = min(height, max(told, default=0) // self.rounds)
            # The bytes may be on their way again, for a slot that the client has yet to hear of.
            latest = max([record["slot"], *+self.unrefused[block]])
            # A block that another node still has may be arriving, and is then not expired.
            others = range(len(self.nodes))
            may_arrive = any(self.debts_of(it, block, record["t0"]) for it in others)
            # After a leap, files stay for one more retention. A supplier may offer one, and then die.
            before = record["t0"] - self.retention * self.pace
            has_leapt = height - self.height_at(before) > 1.25 * self.retention
            holders = (self.nodes[it] for it in others if (it, block) in self.suppliers)
            deaths = (at for it in holders if it is not node for at, _ in it.stops)
            has_died = any(record["t0"] <= at <= record["t"] for at in deaths)
            may_arrive |= has_leapt and self.is_retained(latest, before) and has_died
            # A node keeps a block for longer if it has been down since the block was made.
            made = min([*self.attempts[block].values(), self.supplied.get(block, record["t0"])])
            was_down = any(end > made for it in self.nodes for _, end in it.stops)
            may_arrive |= 0 < record["timeout"] < 1000 and was_down
            if height > latest // self.rounds + self.retention + 40 and not may_arrive:
                self.fail(record, "an expired block is called missing")

    # What a calm network owes.

    def is_served(self, number, since=None):
        """Those through which a node gets blocks: itself as a validator, or else its upstreams."""
        validators = self.network["validators"]
        is_follower = self.is_follower(number)
        nodes = self.network["upstreams"][number - validators] if is_follower else [number]
        times = (self.now if since is None else since, self.now)
        return [
            node
            for node in nodes
            if all(self.is_member(node, time) for time in times)
            or self.is_follower(node)
            and self.is_served(node, since)
        ]

    def sources(self, number, block, since, holder=None):
        """The nodes from which this one must have been able to get a block all the while."""
        served = self.is_served(number, since)
        validators = [it for it in range(len(self.nodes)) if not self.is_follower(it)]
        sources = []
        for other in validators if served and number in validators else served:
            debts = [debt for debt in self.debts_of(other, block, since) if debt.is_whole]
            debts = [debt for debt in debts if debt.why != "verdict"]
            if self.is_served(other, since) and not self.nodes[other].is_old:
                is_kept = other != number and other in self.network["archives"]
                sources += [other] if debts or is_kept else []
            elif any(debt.why == "receipt" for debt in debts):
                sources.append(other)
        # With only one holder up, no peer is left to carry its block.
        if holder is not None and self.are_hidden(number, holder):
            return []
        return [source for source in sources if holder in (None, source)]

    def are_hidden(self, *numbers):
        return {*numbers} <= {*self.network.get("nat", [])}

    def is_followed(self, number):
        return any(number in upstreams for upstreams in self.network["upstreams"])

    def turns_to_keep(self, number, turns, since):
        """The certified blocks of a validator's sets that another has owed it all the while."""

        def is_kept(block, slot, by):
            last = slot // self.rounds + self.retention - 1
            debts = [it for it in self.debts_of(by, block, since) if it.height >= last]
            return any(it.is_whole and it.why in ("receipt", "custody", "list") for it in debts)

        def is_owed(block, slot):
            when, is_certified = self.published.get(block, {}).get(slot, (0, False))
            if is_certified and when < since and number in set_of(self.sets, slot)["members"]:
                others = {*self.sources(number, block, since)} - {number}
                return any(is_kept(block, slot, other) for other in others)

        turns = [turn for turn in turns if self.is_retained(turn["slot"], self.now)]
        return [turn for turn in turns if is_owed(turn.get("block"), turn["slot"])]

    def on_restored(self, record, _):
        if self.turns_to_keep(record["node"], [record], record["since"]):
            self.counts["judged restores"] += 1
            if not record["chunks"]:
                self.fail(record, "a node is ready without its custody", f"disk {record['disk']}")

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

    def on_turns(self, record, _):
        if len(record["errors"]) >= 10:
            self.fail(record, "a calm validator loses every turn", record["errors"][-1])

    def on_insisted(self, record, _):
        number, block = record["node"], record["block"]
        self.counts["judged probes"] += 1
        if record["t"] - record["since"] > SEEK_SECONDS and self.is_served(number, record["since"]):
            is_retained = record.get("slot") is None or self.is_retained(record["slot"], self.now)
            if is_retained and (not block or self.debts_of(number, block, record["since"])):
                self.fail(record, "a calm node does not answer", record["what"], record["error"])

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
