"""A trial's record, and the facts that several checks draw from it."""

import bisect
import json
import math
import re
from collections import defaultdict
from functools import cache

from commitment import root_of
from statements import Roster, chunks_of

# docs/embedding.md: by default, as many slots are retained as last this long, and so many at least.
CUSTODY_MS, CUSTODY_SLOTS = 600_000, 100
# A get that ends so is asked again: the block is missing, or the node is overloaded.
NO_VERDICT = (404, 429, 503)
# docs/embedding.md: a search stops "a few seconds" after its last caller has gone.
SEARCH_S = 6
ROUTES = {
    "publish": r"/v1/slots/(?P<slot>\d+)/(?:block|stream)",
    "ahead": r"/v1/slots/(?P<slot>\d+)/ahead",
    "known": r"/v1/known",
    "get": r"/v1/blocks/(?P<root>\w{64})",
    "custody": r"/v1/blocks/(?P<root>\w{64})/custody",
    "chunk": r"/v1/blocks/(?P<root>\w{64})/chunks/(?P<index>\d+)",
    "header": r"/v1/blocks/(?P<root>\w{64})/header",
    "evidence": r"/v1/blocks/(?P<root>\w{64})/evidence",
    "certificate": r"/v1/blocks/(?P<root>\w{64})/certificate",
    "verify": r"/v1/certificates/verify",
    "list": r"/v1/slots/(?P<slot>\d+)/blocks",
    "status": r"/v1/status",
    "supply": r"/v1/blocks",
    "explain": r"/v1/(?:blocks|slots)/\w+/explain",
}


@cache
def _root_of_file(path):
    return root_of(path.read_bytes())


def _is_continued(last, entry):
    return last["status"] in NO_VERDICT and entry["began"] < last["t"] + 0.5


def read(directory):
    """The record's entries, each request marked with its route and the parts of its path."""
    entries = [json.loads(line) for line in (directory / "record.jsonl").open()]
    for entry in entries:
        for route, pattern in ROUTES.items() if entry["kind"] == "http" else ():
            if match := re.fullmatch(pattern, entry["path"].partition("?")[0]):
                entry["route"] = route
                entry.update(
                    {
                        name: part if name == "root" else int(part)
                        for name, part in match.groupdict().items()
                    }
                )
    return entries


class History:
    def __init__(self, directory, entries):
        self.directory, self._kinds = directory, defaultdict(list)
        for entry in entries:
            for kind in (entry["kind"], entry.get("route"), entry.get("event", {}).get("type")):
                # Events and routes share some names.
                event = entry["kind"] == "event" and kind != "event"
                self._kinds[f"{kind} event" if event else kind].append(entry)
        (self.facts,) = self.all("network")
        self.file = self.facts["roster"]
        self.roster = Roster(self.file)
        for entry in self.all("epoch"):
            self.roster.then(entry["epoch"])
        for entry in self.all("name"):
            self.roster.named[entry["slot"]] = entry["node"]
        self.nodes = range(len(self.roster.keys))
        # Followers are numbered after the validators.
        self.upstreams = dict(enumerate(self.facts.get("upstreams", ()), len(self.nodes)))
        self.retention = self.file.get("retained_slots") or max(
            CUSTODY_SLOTS, CUSTODY_MS // self.file["slot_ms"]
        )
        self.lives = defaultdict(list)
        for entry in entries:
            if entry["kind"] == "up":
                self.lives[entry["node"]].append([entry["t"], math.inf])
            elif entry["kind"] == "down":
                self.lives[entry["node"]][-1][1] = entry["t"]

        # For each root: its length, its latest slot, and when it was first heard of.
        self.length, self.slot, self.born = {}, {}, {}
        sightings = [(e["began"], e["json"]) for e in self.ok("publish")]
        sightings += [(e["t"], e["event"]) for e in self.all("announced event")]
        for t, block in sorted(sightings, key=lambda sighting: sighting[0]):
            root = block["root"]
            self.length[root] = block["block_bytes"]
            self.slot[root] = max(block["slot"], self.slot.get(root, 0))
            self.born.setdefault(root, t)

        # For each (node, root): when it acknowledged which chunks, and for which slot.
        self.acknowledgements = defaultdict(list)
        for entry in self.ok("custody"):
            if chunks := entry["json"]["chunks"]:
                self.acknowledgements[entry["node"], entry["root"]].append(
                    (entry["began"], entry["t"], entry["json"]["slot"], set(chunks))
                )
        for entry, slot, root, receipt in self.receipts():
            # A receipt is no older than its block, nor an event than the process that sent it.
            signer = self.roster.keys.index(receipt["signer"])
            life = max((up for up, _ in self.lives[signer] if up <= entry["t"]), default=0)
            earliest = max(self.born.get(root, 0), life if entry["kind"] == "event" else 0)
            self.acknowledgements[signer, root].append(
                (earliest, entry["t"], slot, chunks_of(receipt))
            )

    def all(self, kind):
        return self._kinds[kind]

    def ok(self, route):
        return [entry for entry in self.all(route) if entry["status"] == 200]

    def body(self, digest):
        return (self.directory / "bodies" / digest).read_bytes()

    def root_of(self, digest):
        return _root_of_file(self.directory / "bodies" / digest)

    def certificates(self):
        return [
            (entry, entry["json"]["certificate"])
            for entry in self.ok("publish")
            if entry["json"].get("certificate")
        ]

    def receipts(self):
        for entry in self.all("custody event"):
            event = entry["event"]
            yield entry, event["receipt_slot"], event["root"], event["receipt"]
        for entry, certificate in self.certificates():
            for receipt in certificate["receipts"]:
                yield entry, entry["slot"], entry["json"]["root"], receipt

    def slot_at(self, t):
        if "liars" in self.facts:
            # The testnet keeps its own clock, and ends long before custody does.
            return 0
        if "genesis_unix_ms" in self.file:
            return int((t * 1000 - self.file["genesis_unix_ms"]) // self.file["slot_ms"])
        advances = self.all("advance")
        count = bisect.bisect(advances, t, key=lambda entry: entry["t"])
        return advances[count - 1]["slot"] if count else 0

    def age(self, slot, t):
        """How many slots old a slot is, or where there are rounds, how many heights."""
        rounds = self.file.get("rounds_per_height", 1)
        return self.slot_at(t) // rounds - slot // rounds

    def retains(self, slot, t):
        return self.age(slot, t) < self.retention

    def is_past(self, slot, t):
        return self.age(slot, t) > self.retention

    def kept_for(self, node, root, t):
        """The last slot for which a node may keep a root. Where blocks can come without a header that
        it can judge, it keeps them for the slot in which they came."""
        calls = [e for e in self.all("get") if e["root"] == root]
        calls += [e for e in self.all("supply") if self.root_of(e["sent"]) == root]
        came = [
            self.slot_at(e["t"] + SEARCH_S)
            for e in calls
            if "archives" in self.facts and e["node"] == node and e["began"] <= t
        ]
        return max([self.slot[root], *came]) if root in self.slot else None

    def live(self, node, start, end):
        return any(up <= start and end <= down for up, down in self.lives[node])

    def damage(self, node, start, end):
        return [
            entry
            for entry in self.all("damage")
            if entry["node"] == node and start <= entry["t"] <= end
        ]

    def proposer_is(self, conduct, root):
        return root in self.slot and self.roster.proposer(self.slot[root]) in self.facts.get(
            conduct, []
        )

    def owed(self, node, root, start, end):
        """The chunks that a node acknowledged before `start`, and must still have at `end`."""
        # Rot is found only when it is read, so it also voids what is claimed afterwards.
        if any(
            entry["how"] == "flipped" for entry in self.damage(node, self.born.get(root, 0), end)
        ):
            return set()
        return set().union(
            *(
                chunks
                for earliest, t, slot, chunks in self.acknowledgements[node, root]
                if t <= start and self.retains(slot, end) and not self.damage(node, earliest, end)
            )
        )

    def askings(self):
        """Each unbroken run of requests by one node's client for one root, up to its verdict."""
        runs = defaultdict(list)
        for entry in sorted(self.all("get"), key=lambda entry: entry["began"]):
            if "expect" in entry:
                continue
            mine = runs[entry["node"], entry["root"]]
            if mine and _is_continued(mine[-1][-1], entry):
                mine[-1].append(entry)
            else:
                mine.append([entry])
        return [run for mine in runs.values() for run in mine]
