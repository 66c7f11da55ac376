"""The actions that tempt a key to sign twice: copied folders, twins, pauses and failovers."""
# mypy: allow-untyped-calls

import asyncio
import json
import random
import shutil
import subprocess
from typing import Any

from client import bytes_of
from cluster import PORT, TWIN, Node
from drains import RESTART, Drainer
from handover import Record
from model import SEEK_SECONDS

# The files of a node's folder that belong to the harness, or that it keeps up to date.
HARNESS_FILES = shutil.ignore_patterns("config.toml", "knobs")


class Player(Drainer):
    """This class adds the actions of twins to those that it inherits."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        # The blocks that processes were tempted with, by slot.
        self.tempted: dict[int, list[str]] = {}
        self.twinned: set[int] = set()
        self.to_set_up: set[int] = set()
        for node in self.nodes:
            shutil.copytree(node.home, f"{node.home}-init")

    async def start(self, node: Node) -> None:
        if node.number in self.to_set_up:
            self.to_set_up.remove(node.number)
            original = f"{node.home}-init"
            shutil.copytree(original, node.home, dirs_exist_ok=True, ignore=HARNESS_FILES)
        await super().start(node)
        if {"copies", "twins", "spares"} & {*self.plan["features"]}:
            self.spawn(self.tempt_again(node, node))
        # Its disk, or the backup that it was restored from, may say that it is a spare.
        if node.number in self.model.twin_until:
            self.spawn(self.promote_spare(node), self.faults)

    async def do_set_up_again(self, action: Record, rng: random.Random) -> None:
        """Replaces a node's folder with the one that `swell init` made."""
        if not self.chains[action["node"]].is_faulted:
            self.to_set_up.add(action["node"])
            await self.do_restart({**RESTART, **action, "signal": "KILL", "disk": "empty"}, None)

    async def tempt(self, node: Node, process: Node, slot: int) -> None:
        """Asks one of the processes that have this node's key to sign new bytes."""
        began, path = self.now(), f"/v1/slots/{slot}/block"
        block = f"random:500:tempt.{self.dice.getrandbits(64)}"
        self.tempted.setdefault(slot, []).append(block)
        status, body = await process.call("POST", path, bytes_of(block))
        answer = {it: json.loads(body).get(it) for it in ("root", "error")}
        is_twin = process is not node
        self.note("tempt", node, since=began, slot=slot, status=status, is_twin=is_twin, **answer)

    async def tempt_again(self, node: Node, process: Node) -> None:
        """Asks a process, throughout its first seconds, for the slots that its key last signed."""
        signed = self.model.signatures
        slots = sorted(slot for (by, slot), roots in signed.items() if by == node.number and roots)
        end, run = self.now() + 6, process.run
        while self.now() < end and process.run == run and process.is_up:
            await asyncio.gather(*(self.tempt(node, process, slot) for slot in slots[-3:]))
            await asyncio.sleep(0.25)

    async def do_twin(self, action: Record, rng: random.Random) -> None:
        """Runs a second process with a validator's key, while either of the two fails."""
        node = self.nodes[action["node"]]
        if node.number in self.twinned or node.is_old:
            return
        self.twinned.add(node.number)
        twin = await asyncio.to_thread(self.copy_folder, node, action["disk"])
        self.note("twin_starts", node, disk=action["disk"])
        chain = asyncio.create_task(self.drive_twin(node, twin))
        await self.start_twin(node, twin)
        for step, seconds in action["steps"]:
            await self.last(rng.uniform(0, 3))
            if self.mended.is_set():
                break
            self.note("twin_step", node, step=step, seconds=seconds)
            if step == "split":
                await self.split(node, twin, seconds, rng)
            else:
                await self.fail_one(node, twin, step, seconds)
        await self.last(3)
        if twin.process and twin.process.poll() is not None:
            self.note("crashed", node, code=twin.process.returncode)
        await twin.stop("KILL")
        if not chain.cancel():
            chain.result()
        self.note("twin_ends", node)
        self.twinned.remove(node.number)
        await self.promote_spare(node)

    async def promote_spare(self, node: Node) -> None:
        """Does what an operator must once a key's only process is a spare, which never takes over.

        Any other node is left alone. One that is down is looked at when it starts.
        """
        end = self.now() + SEEK_SECONDS
        while node.number not in self.twinned and self.now() < end:
            status, answer = await node.call("GET", "/v1/status")
            if status != 200 or not json.loads(answer)["signing"]["needs_promotion"]:
                return
            await self.call("promote", node, "POST", "/v1/promote")
            await asyncio.sleep(0.1)

    def copy_folder(self, node: Node, disk: str) -> Node:
        """`disk` names the twin's data: the node's `data`, its `backup`, or `none`."""
        home, number = f"{node.home}-twin", TWIN + node.number
        shutil.rmtree(f"{home}/data", ignore_errors=True)
        shutil.copytree(f"{node.home}-init", home, dirs_exist_ok=True)
        subprocess.run("rm -f signed-*", shell=True, cwd=home, check=True)
        copy = ["cp", "-rT", f"{node.home}/{disk}", f"{home}/data"]
        subprocess.run(copy, stderr=subprocess.DEVNULL, check=False)
        flags = [str(flag).replace(node.home, home) for flag in node.flags]
        return Node(number, home, node.key, [*flags, "--api", f"127.0.0.1:{PORT + number}"])

    async def start_twin(self, node: Node, twin: Node) -> None:
        self.cluster.write_roster(twin, self.sets)
        twin.is_up = await twin.start()
        self.note("twin_is_up", node)
        self.spawn(self.tempt_again(node, twin))

    async def split(self, node: Node, twin: Node, seconds: float, rng: random.Random) -> None:
        """Parts the network in two, with one of the key's processes on each side."""
        others = [it.number for it in self.nodes if it is not node]
        near = [node.number, *rng.sample(others, rng.randint(0, len(others)))]
        far = [twin.number, *(it for it in others if it not in near)]
        pairs = [pair for a in near for b in far for pair in ((a, b), (b, a))]
        self.note("split", node, near=near)
        self.note("cut", nodes=near)
        await self.cut(twin.number, pairs, is_exact=True)
        await self.last(seconds)
        await self.cut(twin.number, [])
        self.note("cut_ends", nodes=near)
        self.note("split_ends", node)

    async def fail_one(self, node: Node, twin: Node, step: str, seconds: float) -> None:
        fault = {"node": node.number, "seconds": seconds}
        if step == "kill":
            await self.do_restart({**RESTART, **fault, "signal": "KILL"}, None)
        elif step == "pause":
            await self.do_pause(fault, None)
            self.spawn(self.tempt_again(node, node))
        elif step == "kill twin":
            await twin.stop("KILL")
            self.spawn(self.tempt_again(node, node))
            await self.last(seconds)
            await self.start_twin(node, twin)
        else:
            twin.signal("STOP")
            await self.last(seconds)
            twin.signal("CONT")
            self.spawn(self.tempt_again(node, twin))

    async def drive_twin(self, node: Node, twin: Node) -> None:
        """The twin's chain. It is always in step, and proposes in each of the key's last turns."""
        given = len(self.sets)
        while True:
            await asyncio.sleep(min(self.pace, 0.5))
            if not twin.is_up or not self.begun:
                continue
            if given < len(self.sets):
                epoch = self.cluster.epoch(self.sets[given])
                given += (await twin.call("POST", "/v1/epochs", epoch))[0] != 0
                continue
            if self.is_told:
                await twin.call("POST", f"/v1/slots/{self.begun[-1]['slot']}")
            for slot in [it["slot"] for it in self.begun if it["proposer"] == node.number][-2:]:
                if self.network["first_set"]["turns"] == "named":
                    await twin.call("POST", f"/v1/slots/{slot}/proposer", {"key": node.key})
                self.spawn(self.tempt(node, twin, slot))
