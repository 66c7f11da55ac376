"""The actions that extras.py adds: an operator's procedures, failing disks and wrong clocks."""

import asyncio

import world
from model import SEEK_SECONDS
from play import Player


class Operator(Player):
    async def do_sprint(self, action, rng):
        """A chain that tells its slots runs much faster for a while."""
        self.sprint = (action["at"] + action["heights"], action["pace_ms"] / 1000)

    async def do_trouble(self, action, rng):
        node = self.nodes[action["node"]]
        if not node.knobs["trouble"]:
            self.note("trouble", node, trouble=action["trouble"], percent=action["percent"])
            node.turn_knobs(trouble=action["trouble"], percent=action["percent"])
            await self.last(action["seconds"])
            node.turn_knobs(trouble=None)
            self.note("trouble_ends", node)

    async def do_skew(self, action, rng):
        node = self.nodes[action["node"]]
        if not node.knobs["skew_ms"]:
            self.note("skew", node, ms=action["ms"])
            node.turn_knobs(skew_ms=action["ms"])
            await self.last(action["seconds"])
            node.turn_knobs(skew_ms=0)
            self.note("skew_ends", node)

    async def do_backup(self, action, rng):
        """Copies a running node's files one by one, so that they may not fit together."""
        node, chain = self.nodes[action["node"]], self.chains[action["node"]]
        if not chain.is_faulted:
            chain.is_faulted = True
            self.note("backup", node, is_running=True)
            await asyncio.to_thread(node.back_up)
            chain.is_faulted = False

    async def do_swap(self, action, rng):
        node, chain = self.nodes[action["node"]], self.chains[action["node"]]
        if node.is_up and not chain.is_faulted and not node.is_old:
            chain.is_faulted = True
            self.note("swap", node, disk=action["disk"])
            await asyncio.to_thread(node.swap_disk, action["disk"])
            self.note("swapped", node)
            chain.is_faulted = False

    async def do_roll(self, action, rng):
        """Restarts each node once the last is ready. It must then have its custody back."""
        await self.mend()
        if not all(await asyncio.gather(*map(self.settle, self.nodes))):
            return
        for node in (self.nodes[number] for number in action["nodes"]):
            # A stream's fault may be restarting it, even during a spell.
            while self.chains[node.number].is_faulted:
                await asyncio.sleep(0.01)
            began, is_served = self.now(), self.model.is_served(node.number)
            disk = action["disk"] if is_served else "kept"
            restart = {"node": node.number, "signal": "TERM", "seconds": 0, "rewind": 0}
            await self.do_restart({**restart, "disk": disk}, None)
            if not await self.settle(node):
                return
            if await self.was_alone(node) and not await self.settle(node):
                return
            turns = self.model.turns_to_keep(node.number, self.begun, began)
            for turn in rng.sample(turns, min(40, len(turns))):
                listed = await self.custody(node, turn["block"])
                if listed["status"] == 200:
                    details = {"slot": turn["slot"], "block": turn["block"], "disk": disk}
                    self.note("restored", node, since=began, chunks=listed["chunks"], **details)
            if disk != "kept":
                await self.check_pins(node, began)

    async def was_alone(self, node):
        """A former sole validator that lacks later sets is ready at once. This waits for those."""
        chain, last = self.chains[node.number], self.now() + SEEK_SECONDS
        if not any(it["members"] == [node.number] for it in self.sets[:-1]):
            return False
        while chain.sets < len(self.sets) and self.now() < last:
            await asyncio.sleep(0.01)
        return True

    async def check_pins(self, node, since):
        raise NotImplementedError

    async def do_catch_up(self, action, rng):
        """A node's chain gets every block that it has missed, so many at a time."""
        node, chain = self.nodes[action["node"]], self.chains[action["node"]]
        chain.stalls += 1
        await self.mend(but=chain)
        await self.give_sets(node, chain)
        first = action["since"] * self.network["rounds"]
        missed = [index for index, turn in enumerate(self.begun) if turn["slot"] >= first]
        if action["way"] != "replay":
            chain.stalls -= 1
            chain.wake.set()
        window, facts = asyncio.Semaphore(action["window"]), [f"in a backlog, {action['way']}"]
        give_up = asyncio.Event()

        async def get(block):
            if not await self.seek(node, block, facts=facts):
                if self.model.sources(node.number, block, self.now() - SEEK_SECONDS):
                    give_up.set()
            elif action["supplies"]:
                await self.supply(node, block, "vote")
            window.release()

        for count, index in enumerate(missed[:: -1 if action["way"] == "backwards" else 1]):
            if action["restarts"] and count == len(missed) // 2:
                restart = {"node": node.number, "signal": "KILL", "seconds": 0, "rewind": 0}
                await self.do_restart({**restart, "disk": "kept"}, None)
            if action["way"] == "replay" and self.is_told:
                await self.tell(node, chain, index)
            if (block := self.begun[index].get("block")) in self.model.roots:
                await window.acquire()
                self.spawn(get(block), self.faults)
            if give_up.is_set():
                break
        while self.faults:
            await asyncio.wait(self.faults)
        if action["way"] == "replay":
            chain.stalls -= 1
            chain.wake.set()

    async def do_probe(self, action, rng):
        """After the last calm spell, nothing may be stuck on "ask again"."""
        await self.go_on(rng)
        await asyncio.gather(*(self.probe(node, rng) for node in self.nodes))

    async def go_on(self, rng):
        """The chain goes on with fresh blocks, until every validator has had a certificate."""
        began, rounds = self.now(), self.network["rounds"]
        height, errors, certified = self.begun[-1]["slot"] // rounds, {}, {}

        async def propose(turn):
            node, block = self.nodes[turn["proposer"]], f"random:3000:probe.{turn['slot']}"
            await (turn["told"][node.number].wait() if self.is_told else asyncio.sleep(0))
            got = await self.publish(node, turn["slot"], block, wait=True)
            if got["status"] == 200:
                certified[node.number] = block
            else:
                errors.setdefault(node.number, []).append(got.get("error"))

        def waiting():
            members = world.set_of(self.sets, height * rounds)["members"]
            members = [it for it in members if self.model.can_certify(it, height * rounds)]
            return [member for member in members if member not in certified]

        while waiting() and self.now() < began + SEEK_SECONDS:
            await asyncio.sleep(self.pace - self.now() % self.pace)
            height = height + 1 if self.is_told else int(self.now() / self.pace)
            turn = self.begin(height * rounds, {})
            if turn["proposer"] in waiting():
                self.spawn(propose(turn))
        for member in waiting():
            self.note("turns", self.nodes[member], errors=errors.get(member, []))
        await asyncio.gather(*(self.seek(n, it) for n in self.nodes for it in certified.values()))

    async def insist(self, node, what, ask, *arguments, block=None, slot=None):
        began = self.now()
        while (got := await ask(*arguments))["status"] in (429, 503, 504, 507):
            if self.now() > began + SEEK_SECONDS or not self.model.is_served(node.number):
                break
            await asyncio.sleep(0.3)
        details = {"what": what, "block": block, "slot": slot, "error": got.get("error")}
        self.note("insisted", node, since=began, **details)

    async def probe(self, node, rng):
        unknown = f"/v1/blocks/{rng.randbytes(32).hex()}?timeout_ms=1000"
        fresh = f"random:99:probe{node.number}"
        works = [
            self.insist(node, "an unknown root", self.call, "guess", node, "GET", unknown),
            self.insist(node, "a supply", self.supply, node, fresh, "unasked"),
        ]
        for block in self.model.owed_by(node.number)[-10:]:
            works.append(self.insist(node, "a list", self.custody, node, block, block=block))
        await asyncio.gather(*works)
