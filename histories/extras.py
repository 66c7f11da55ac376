"""Features that a plan has only if they are asked for, so that other seeds keep their meaning.

`reshape` changes a network before its actions are drawn. `Extras` then adds to those, with one
method for each feature, named `add_` and its word.
"""

import itertools

EXTRAS = (
    "backlogs replays backups rolls swaps promotions disks clocks nat releases defaults "
    "drains copies twins streams aggregates misses races spares echoes outages"
).split()


def reshape(rng, network, features):
    if "defaults" in features:
        if network["kind"] != "clock" and rng.random() < 0.6:
            network["slot_ms"] = 6000
        network.update(retained=None, retention=max(100, -(-600_000 // network["slot_ms"])))
    nodes = range(len(network["habits"]))
    if "releases" in features:
        network["old"] = list(nodes)
    if "backlogs" in features:
        network["archives"] = sorted({*network["archives"], *rng.sample(nodes, 2)})
        # The links must carry a sprint.
        network["mbps"] = 60
    if "aggregates" in features:
        network["has_bls"] = True
    if "misses" in features:
        network.update(kind="rounds", rounds=rng.choice([4, 1000]))
        network["first_set"].update(turns="named", slot=0)
    if "races" in features and network["kind"] == "clock":
        network["kind"] = "told"
    network["has_shim"] = bool(features & {"disks", "clocks"})


class Extras:
    def __init__(self, base, actions):
        """`base` has drawn the `actions`, and lends its dice and its blocks."""
        self.base, self.rng, self.network = base, base.rng, base.network
        self.actions, self.features = actions, base.features

    def draw(self):
        for name in EXTRAS:
            if name in self.features:
                getattr(self, f"add_{name}", lambda: None)()
        # The disk may pass its bound after these: L11 and L8 among the known issues.
        if self.features & {"clocks", "backlogs", "replays", "releases"} or not self.of("weigh"):
            self.actions = [it for it in self.actions if it["do"] != "weigh"]
            self.actions.append({"at": self.end() + 1, "do": "probe", "lot": 0})
        return sorted(self.actions, key=lambda it: it["at"])

    def add(self, at, do, **details):
        if at < self.end():
            self.actions.append({"at": at, "do": do, "lot": self.rng.getrandbits(32), **details})

    def add_restart(self, at, node, **details):
        signal = self.rng.choice(["KILL", "TERM"])
        usual = {"signal": signal, "seconds": self.base.seconds(), "disk": "kept", "rewind": 0}
        self.add(at, "restart", node=node, **{**usual, **details})

    def of(self, do):
        return [action for action in self.actions if action["do"] == do]

    def end(self):
        """The height of the last audit."""
        return max(action["at"] for action in self.of("calm")) - 1

    def heights(self, least, most):
        """Some heights that the chain does not skip."""
        skipped = {it["at"] + step for it in self.of("skip") for step in range(it["heights"])}
        begun = range(self.network["first_height"] + 10, self.end())
        begun = [height for height in begun if height not in skipped]
        return sorted(self.rng.sample(begun, min(len(begun), self.rng.randint(least, most))))

    def victims(self):
        return self.rng.choice([[self.base.node()]] * 3 + [self.base.some_nodes(0.5), self.all()])

    def all(self):
        return list(self.base.nodes)

    def add_backlogs(self):
        """A node is away for several retentions of dense blocks, and then needs them all."""
        rng, base, (at,) = self.rng, self.base, self.heights(1, 1)
        count = rng.choice([150, 300, 600] if base.is_told else [60, 150, 250])
        for action in self.actions:
            if action["do"] == "set" and action["at"] >= at:
                action["height"] += count
            action["at"] += count * (action["at"] >= at)
        self.network["heights"] += count
        base.actions = self.actions
        for base.at in range(at, at + count):
            block = base.old_block() if base.maybe("repeats", 0.1) else base.new_block()
            base.add_proposal(0, block, [])
        node, how = base.node(), rng.choice(["restart", "restart", "cut", "lag"])
        self.add(at, "sprint", pace_ms=rng.choice([30, 50]), heights=count)
        if how == "restart":
            self.add_restart(at, node, seconds=1000, disk=rng.choice(["kept", "kept", "empty"]))
        else:
            self.add(at, how, node=node, nodes=[node], seconds=1000, stalls=True, one_way=False)
        self.add(
            at + count - 1,
            "catch_up",
            node=node,
            since=at,
            way=rng.choice(["replay", "replay", "forwards", "backwards"]),
            window=rng.choice([4, 16, 64]),
            supplies=rng.random() < 0.4,
            restarts=rng.random() < 0.3,
            goes_on=rng.random() < 0.4,
        )

    def add_replays(self):
        """Chains begin again far back, and go through every height, while the rest may wait."""
        rng = self.rng
        for at in self.heights(1, 3) if self.base.is_told else []:
            nodes, rewind = self.victims(), rng.choice([110, 220, 10**6])
            for node in nodes:
                disk = rng.choice(["kept"] * 5 + ["empty"])
                details = {"rewind": rewind, "habit": "replay", "is_alone": rng.random() < 0.2}
                self.add_restart(at, node, seconds=0, disk=disk, **details)
            if rng.random() < 0.3:
                side = self.base.some_nodes(0.4)
                self.add(at, "cut", nodes=side, seconds=8, stalls=False, one_way=False)
            self.add(at, "halt", seconds=rng.choice([0, 5, 10]))
            self.add(at + rng.choice([1, 30, 90]), "audit", nodes=nodes)

    def add_backups(self):
        """A backup is made of a stopped node or a running one, and is restored later."""
        rng = self.rng
        for at in self.heights(2, 5):
            age = rng.choice([3, 10, 30, self.base.life // 2, self.base.life + 10])
            for node in self.victims():
                if rng.random() < 0.5:
                    self.add(at, "backup", node=node)
                else:
                    self.add_restart(at, node, seconds=0)
                self.add_restart(at + age, node, disk="old")

    def add_rolls(self, disks=("empty", "old", "kept")):
        """The documented rolling restart."""
        for at in self.heights(1, 2):
            nodes, goes_on = self.rng.sample(self.all(), len(self.all())), self.rng.random() < 0.5
            self.add(at, "roll", nodes=nodes, disk=self.rng.choice(disks), goes_on=goes_on)

    def add_swaps(self):
        """The data directory is deleted, or replaced by a backup, under a running node."""
        for at in self.heights(1, 4):
            node = self.base.node()
            self.add(at - self.rng.choice([2, 8]), "backup", node=node)
            self.add(at, "swap", node=node, disk=self.rng.choice(["empty", "old", "old"]))

    def add_promotions(self):
        """A follower joins the set. It is restarted as a validator before that, or just after."""
        rng, network = self.rng, self.network
        for node in self.all()[network["validators"] :]:
            (at,) = self.heights(1, 1)
            sets = [network["first_set"], *(it for it in self.of("set") if it["at"] < at)]
            last, height = max(sets, key=lambda it: it.get("height", 0)), at + rng.choice([3, 20])
            set = {name: last[name] for name in ("members", "stakes", "turns")}
            way = rng.choice(["api", "api", "whole_file"])
            self.add(
                at, "set", height=height, way=way, late=[], seed=rng.randbytes(32).hex(), **set
            )
            for later in self.of("set"):
                if later["at"] >= at and node not in later["members"]:
                    later["members"] = [*later["members"], node]
                    later["stakes"] = [*later["stakes"], max(later["stakes"])]
            if rng.random() < 0.5:
                self.add_restart(at - rng.choice([1, 8]), node, seconds=0, promotes=True)

    def add_disks(self):
        rng = self.rng
        for at in self.heights(2, 6):
            trouble = rng.choice(["full", "full", "writes", "syncs", "reads", "dead", "slow"])
            percent = 100 if trouble == "full" else rng.choice([100, 100, 30, 5])
            seconds = self.base.seconds()
            for node in self.victims():
                self.add(
                    at, "trouble", node=node, trouble=trouble, percent=percent, seconds=seconds
                )
                if rng.random() < 0.3:
                    self.add_restart(at + rng.choice([0, 2, 10]), node, seconds=0)

    def add_clocks(self):
        rng, life_ms = self.rng, self.base.life * self.network["pace_ms"]
        for at in self.heights(1, 4):
            ms = rng.choice([1, 1, -1]) * rng.choice([1000, 5000, 2 * life_ms, 86_400_000])
            seconds = self.base.seconds()
            for node in self.victims():
                self.add(at, "skew", node=node, ms=ms, seconds=seconds)
                if rng.random() < 0.3:
                    self.add_restart(at + rng.choice([0, 2, 10]), node, seconds=0)

    def add_nat(self):
        """As many as leave half of every set with addresses. An upstream needs one too."""
        sets = [set["members"] for set in (self.network["first_set"], *self.of("set"))]
        nodes = [it for it in self.all() if it not in itertools.chain(*self.network["upstreams"])]
        hidden = self.network["nat"] = []
        for node in self.rng.sample(nodes, len(nodes)):
            if all(2 * len({*members} & {*hidden, node}) <= len(members) for members in sets):
                hidden.append(node)

    def add_releases(self):
        """All nodes begin as the earlier release, and are upgraded together."""
        (at,) = self.heights(1, 1)
        self.add(at, "upgrade", signal=self.rng.choice(["TERM", "KILL"]))

    def add_drains(self):
        """Nodes are drained and wiped among the other faults, and perhaps then all in turn."""
        rng = self.rng
        for at in self.heights(2, 4):
            for node in rng.sample(self.all(), rng.choice([1, 1, 2, 3])):
                self.add(at, "drain", node=node, seconds=rng.choice([1, 15]), away=rng.choice([0, 5]))
                if rng.random() < 0.3:
                    self.add_restart(at + rng.choice([1, 3]), self.base.node(), seconds=0)
        for at in self.heights(0, 1):
            nodes = rng.sample(self.all(), len(self.all()))
            self.add(at, "drain_all", nodes=nodes, goes_on=rng.random() < 0.5)

    def add_copies(self):
        """A node is set up again from the files of `swell init`."""
        for at in self.heights(2, 5):
            self.add(at, "set_up_again", node=self.base.node(), seconds=self.rng.choice([0, 0, 2]))

    def add_twins(self):
        """A second process has a validator's key, and either of the two is killed or paused."""
        rng = self.rng
        for at in self.heights(1, 3):
            kinds = rng.choices(["kill", "pause", "kill twin", "pause twin"], k=rng.randint(1, 4))
            steps = [[kind, rng.choice([0.3, 0.9, 2, 5, 8])] for kind in kinds]
            node, disk = rng.randrange(self.network["validators"]), ["data", "backup", "none"]
            self.add(at, "twin", node=node, disk=rng.choice(disk), steps=steps)

    def add_streams(self):
        """Most blocks are streamed and read as they come. Some lose their client, or a node."""
        rng = self.rng
        proposals = [it for it in self.of("propose") if rng.random() < 0.6]
        for action in proposals:
            fault = "hang up" if rng.random() < 0.05 else None
            action["stream"] = {"pause": rng.choice([0, 0.05, 0.2, 0.3]), "fault": fault}
        early = [it for it in proposals if it["at"] < self.end() - 10]
        for action in rng.sample(early, min(len(early), rng.randint(3, 6))):
            action["stream"] = {"pause": 0.3, "fault": rng.choice(["kill proposer", "kill other"])}

    def add_misses(self) -> None:
        """Some nodes' chains miss a round: they tell neither its slot nor its proposer."""
        for action in self.of("propose"):
            if self.rng.random() < 0.3 and action["at"] < self.end():
                action["missed_by"] = self.base.some_nodes(0.3)

    def add_races(self) -> None:
        """The chain runs through about a retention in a few seconds, while some nodes are away."""
        for at in self.heights(1, 2):
            heights = self.rng.choice([60, 120])
            self.add(at, "sprint", pace_ms=self.rng.choice([15, 30]), heights=heights)
            self.add_outage(at, self.rng.choice([1, 3, 6]))

    def add_spares(self) -> None:
        """Partitions part a validator from its twin, among the twins' other faults."""
        rng = self.rng
        for at in self.heights(2, 3):
            kinds = ["split", *rng.choices(["split", "kill", "kill twin", "pause"], k=2)]
            steps = [[kind, rng.choice([2, 5, 8])] for kind in rng.sample(kinds, 3)]
            node, disk = rng.randrange(self.network["validators"]), ["data", "backup", "none"]
            self.add(at, "twin", node=node, disk=rng.choice(disk), steps=steps)

    def add_echoes(self) -> None:
        """A node is drained while the chain publishes the same bytes again and again."""
        for at in self.heights(2, 3):
            block = self.base.new_block()
            for action in self.of("propose"):
                if at - 10 <= action["at"] < at + 40:
                    action["block"] = block
            self.add(at, "drain", node=self.base.node(), seconds=15, away=self.rng.choice([0, 5]))

    def add_outages(self) -> None:
        for at in self.heights(2, 4):
            self.add_outage(at, self.rng.choice([4, 6, 10]))

    def add_outage(self, at: int, seconds: float) -> None:
        """Several nodes fail together, and return together."""
        nodes = self.rng.sample(self.all(), self.rng.randint(2, max(2, len(self.all()) // 2)))
        how = self.rng.choice(["cut", "cut", "pause", "kept", "kept", "empty"])
        if how == "cut":
            stalls = self.rng.random() < 0.5
            return self.add(at, "cut", nodes=nodes, seconds=seconds, stalls=stalls, one_way=False)
        for node in nodes:
            if how == "pause":
                self.add(at, "pause", node=node, seconds=seconds)
            else:
                self.add_restart(at, node, seconds=seconds, disk=how)
