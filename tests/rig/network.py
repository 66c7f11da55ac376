"""A network of nodes: its roster, its members, and its chain's slots."""

import os
import re
import shutil
import time

from .disks import PROVISIONED
from .hosts import Host, Loopback
from .links import Links
from .node import Node
from .roster import Roster
from .sandbox import run

FIRST_PORT = 21000


class Network:
    """The files of `count` validators, made by `swell init` with `flags`. No node runs yet.

    `net[0]` is a node, `net[1:]` a list of them, and a loop goes over those `count` validators.
    Nodes that are added later are in `net.nodes` too.

    - `stakes`: a stake for each validator. One with the stake 0 is left out of the first set.
    - `build`: the program that makes the files and runs the nodes, if not the one under test.
    - `hosts`: each node gets a network namespace of its own, behind a router.
    - `bls=False`: the roster has no BLS keys.
    - `behind_nat`: the numbers of the validators that have no address in the roster.
    - Other keywords become fields of the first epoch, such as `schedule` and `last_slot`.
    """

    def __init__(
        self, sandbox, record, build, count, *flags,
        stakes=None, hosts=False, bls=True, behind_nat=(), **epoch,
    ):  # fmt: skip
        self.sandbox, self.record, self.build = sandbox, record, build
        self.has_hosts, self.has_bls, self.behind_nat = hosts, bls, behind_nat
        self.folder, self.logs = sandbox.folder / "net", sandbox.folder / "logs"
        self.first_port, self.nodes, self.links = FIRST_PORT, [], Links(record)
        self.logs.mkdir(exist_ok=True)
        run(
            build, "init", "--validators", count, "--out", self.folder, "--port", FIRST_PORT, *flags
        )
        self.roster = Roster(self.folder / "roster.toml")
        entries = self.roster["epoch"][0]["validators"]
        homes = sorted(self.folder.glob("validator-*"), key=lambda it: int(it.name.split("-")[1]))
        for home, entry in zip(homes, entries, strict=True):
            self._add(home, entry["key"]).bls = entry.get("bls")
        self.validators = list(self.nodes)
        if stakes or hosts or not bls or behind_nat or epoch:
            members = dict(zip(self.validators, stakes or [1] * count, strict=True))
            self.roster.set_epoch(validators=self.entries(members), **epoch)
        self._read_clock()

    def __getitem__(self, index):
        return self.validators[index] if isinstance(index, slice) else self.nodes[index]

    def __iter__(self):
        return iter(self.validators)

    @property
    def running(self):
        return [node for node in self.nodes if node.is_running]

    def start(self, *flags, nodes=None, build=None):
        """Starts the validators, or these nodes, and does not wait until they are ready."""
        for node in self if nodes is None else nodes:
            node.start(*flags, build=build)
        return self

    def wait_ready(self, nodes=None, seconds=60):
        for node in self if nodes is None else nodes:
            node.wait_ready(seconds)
        return self

    def up(self, *flags, nodes=None, build=None):
        """Starts the validators, or these nodes, and waits until they are ready."""
        return self.start(*flags, nodes=nodes, build=build).wait_ready(nodes)

    # Further nodes. None of them is started.

    def add_spare(self, of, same_host=False):
        """A node with the key and config of another, and with no data."""
        home = self._new_home("spare")
        home.mkdir()
        for name in PROVISIONED:
            if (of.home / name).exists():
                shutil.copy(of.home / name, home)
        return self._add_like(of, home, same_host)

    def add_clone(self, of, same_host=False):
        """A node with a copy of all files of another, as they are now."""
        home = self._new_home("clone")
        of.disk.snapshot().rename(home)
        return self._add_like(of, home, same_host)

    def add_validator(self):
        """A node with a new key, which is in no set yet."""
        node = self._join("joiner", "--address", "127.0.0.1:1")
        entry = "".join(path.read_text() for path in node.home.glob("*.toml"))
        node.bls = (re.search(r'bls = "(\w+)"', entry) or [None, None])[1]
        return node

    def add_follower(self, upstreams):
        """A follower of these nodes. They serve it from their next start or reload."""
        named = ",".join(f"{node.key}@{node.address}" for node in upstreams)
        follower = self._join("follower", "--follow", named)
        for node in upstreams:
            node.followers.append(follower.key)
            node.configure(followers=node.followers)
        return follower

    def _join(self, role, *flags):
        home = self._new_home(role)
        said = run(self.build, "join", "--out", home, "--roster", self.roster.path, *flags)
        known = {node.key for node in self.nodes}
        key = next(it for it in re.findall(r"\b[0-9a-f]{64}\b", said) if it not in known)
        return self._add(home, key)

    def _new_home(self, role):
        return self.folder / f"{role}-{len(self.nodes)}"

    def _add_like(self, other, home, same_host):
        node = self._add(home, other.key, other.host if same_host else None)
        node.bls, node.build, node.flags = other.bls, other.build, list(other.flags)
        return node

    def _add(self, home, key, host=None):
        number = len(self.nodes)
        host = host or (Host(self.sandbox, number) if self.has_hosts else Loopback())
        self.nodes.append(Node(self, number, home, key, host))
        if number in self.behind_nat:
            self.links.behind_nat(self.nodes[-1])
        return self.nodes[-1]

    # Validator sets.

    def entries(self, members):
        """The roster's entries for a list of nodes, or for a dict from node to stake."""
        stakes = members if isinstance(members, dict) else dict.fromkeys(members, 1)
        return [
            {"key": node.key, "stake": stake}
            | ({} if node.number in self.behind_nat else {"address": node.address})
            | ({"bls": node.bls} if self.has_bls and node.bls else {})
            for node, stake in stakes.items()
            if stake
        ]

    def hide(self, nodes):
        """Takes these nodes' addresses out of the first set. It drops no packet."""
        keys, entries = {node.key for node in nodes}, self.roster["epoch"][0]["validators"]
        for entry in entries:
            if entry["key"] in keys:
                del entry["address"]
        self.roster.set_epoch(validators=entries)

    def epoch(self, first_slot, members, **fields):
        """A set, for `give` or `roster.add`."""
        seed, validators = os.urandom(32).hex(), self.entries(members)
        return {"first_slot": first_slot, "seed": seed, **fields, "validators": validators}

    def give(self, epoch, nodes=None):
        """Tells a set to the running nodes, or to these."""
        for node in self.running if nodes is None else nodes:
            node.give(epoch)

    def change_roster(self, *flags):
        """Runs `swell roster change`, and reloads every running node."""
        run(self.build, "roster", "change", self.roster.path, *flags)
        for node in self.running:
            node.reload()

    def proposer(self, slot):
        """The first node that has the key of the slot's proposer, by the roster file."""
        key = self.roster.proposer_key(slot)
        return next(node for node in self.nodes if node.key == key)

    # Slots.

    def advance(self, slot, nodes=None, proposer=None):
        """Tells a slot, and perhaps its proposer, to the running nodes, or to these."""
        for node in self.running if nodes is None else nodes:
            node.advance(slot, proposer)

    def slot(self):
        """The slot by the clock."""
        return int((time.time() - self.genesis) / self.slot_s)

    def wait_for_slot(self, slot, offset=0.01):
        time.sleep(max(0, self.genesis + slot * self.slot_s + offset - time.time()))

    def reach(self, slot):
        """Waits for a slot if slots go by the clock, and otherwise tells it."""
        return self.wait_for_slot(slot) if self.genesis else self.advance(slot)

    def next_turn(self, node):
        """Waits by the clock for the next slot in which this node's key proposes. Returns it."""
        slots = range(self.slot() + 1, self.slot() + 1000)
        slot = next(it for it in slots if self.roster.proposer_key(it) == node.key)
        self.wait_for_slot(slot)
        return slot

    def set_genesis(self, slot, in_seconds=0):
        """Moves genesis so that this slot begins in so many seconds. Call it before any start."""
        began = time.time() + in_seconds - slot * self.slot_s
        self.roster.set(genesis_unix_ms=int(began * 1000))
        self._read_clock()

    def _read_clock(self):
        table = self.roster.read()
        self.genesis, self.slot_s = table.get("genesis_unix_ms", 0) / 1000, table["slot_ms"] / 1000
