"""The actions that replace disks or programs on purpose: drains, rolls with pins, and upgrades."""
# mypy: allow-untyped-calls

import asyncio
import json
import random
from typing import Any

from cluster import Node
from handover import DRAIN_SECONDS, Record
from spells import Operator
from world import k_of

RESTART = {"signal": "TERM", "seconds": 0, "rewind": 0, "disk": "kept"}


def read_drain(answer: bytes) -> Record:
    state = json.loads(answer)
    return {**state, "roots": state["roots"][:3], "left": len(state["roots"])}


class Drainer(Operator):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.draining: set[int] = set()
        # The nodes whose last backup was made during a drain, and so restores that drain.
        self.drains_in_backups: set[int] = set()

    def note(self, op: str, node: Node | None = None, **details: Any) -> Any:
        if node and op == "backup":
            self.drains_in_backups -= {node.number}
            self.drains_in_backups |= {node.number} & self.draining
        is_restore = op in ("lose_disk", "swap") and details["disk"] == "old"
        if node and is_restore and node.number in self.drains_in_backups - self.draining:
            self.draining.add(node.number)
            self.spawn(self.cancel_drain(node), self.faults)
        return super().note(op, node, **details)

    async def supply_fresh(self, nodes: list[Node], rng: random.Random) -> None:
        """Supplies a block that only these nodes will have."""
        block = f"random:{rng.randint(8, 60_000)}:pin.{rng.getrandbits(32)}"
        await asyncio.gather(*(self.supply(node, block, "unasked") for node in nodes))

    async def do_roll(self, action: Record, rng: random.Random) -> None:
        for _ in self.nodes:
            self.spawn(self.supply_fresh(rng.sample(self.nodes, 2), rng), self.faults)
        await super().do_roll(action, rng)

    async def check_pins(self, node: Node, since: float) -> None:
        """Reads back what a node had been supplied with, now that it is ready on another disk."""
        for block in list(self.model.lost_pins[node.number]):
            if self.model.pins_to_restore(node.number, block, since):
                listed = await self.custody(node, block)
                if listed["status"] == 200:
                    self.note("repinned", node, block=block, since=since, chunks=listed["chunks"])

    async def do_upgrade(self, action: Record, rng: random.Random) -> None:
        """The coordinated restart: every node stops, and starts again as the new program."""
        await self.mend()
        restart = {**RESTART, "signal": action["signal"], "seconds": 2, "upgrades": True}
        await asyncio.gather(
            *(self.do_restart({**restart, "node": node.number}, None) for node in self.nodes)
        )

    async def do_drain_all(self, action: Record, rng: random.Random) -> None:
        """Drains and wipes each node in turn, and does not wait for the last one to be ready."""
        await self.mend()
        for number in action["nodes"]:
            if self.model.is_served(number):
                drain = {"node": number, "seconds": DRAIN_SECONDS, "away": 0, "is_calm": True}
                if not await self.do_drain(drain, rng):
                    return

    async def do_drain(self, action: Record, rng: random.Random) -> bool:
        """Gives a node a sole copy and drains it. Wipes it if it says so, or else cancels."""
        node = self.nodes[action["node"]]
        if node.number in self.draining or node.is_old:
            return False
        self.draining.add(node.number)
        await self.supply_fresh([node], rng)
        self.spawn(self.supply_fresh([node], rng))  # This one races with the drain.
        await self.call("drain", node, "POST", "/v1/drain")
        end = self.now() + action["seconds"]
        while self.now() < end and not self.mended.is_set():
            state = await self.call("drain_state", node, "GET", "/v1/drain", read=read_drain)
            if state.get("safe_to_wipe") and not self.chains[node.number].is_faulted:
                wipe = {"signal": "KILL", "disk": "empty", "seconds": action["away"]}
                await self.do_restart({**RESTART, **wipe, "node": node.number}, None)
                self.draining.remove(node.number)
                self.spawn(self.watch_handover(node))
                return True
            await asyncio.sleep(0.1)
        if action.get("is_calm"):
            self.note("drain_timeout", node)
        await self.cancel_drain(node)
        return False

    async def cancel_drain(self, node: Node) -> None:
        self.note("cancelling", node)
        chain = self.chains[node.number]
        while node.is_up or chain.is_faulted:
            if not chain.is_faulted:
                answer = await self.call("cancel", node, "DELETE", "/v1/drain")
                if answer["status"] == 200:
                    break
            await asyncio.sleep(0.1)
        self.draining.remove(node.number)

    async def watch_handover(self, drained: Node) -> None:
        """Looks for each block that was handed over: now, and just before its term ends."""
        blocks = set(self.model.handed_over())
        for block in sorted(blocks):
            await self.census(drained, block)
        while blocks := blocks & {*self.model.handed_over()}:
            for block in blocks & {*self.model.handed_over(within=max(5 * self.pace, 1))}:
                blocks.remove(block)
                self.spawn(self.census(drained, block))
            await asyncio.sleep(0.2)

    async def census(self, drained: Node, block: str) -> None:
        """Collects k chunks from the nodes. Unlike a get, that cannot make one fetch the block."""
        path, k = f"/v1/blocks/{self.model.roots[block]}/chunks", k_of(block)
        nodes, statuses, found = list(self.nodes), set(), 0
        for index in range(2 * k):
            for place, node in enumerate(nodes):
                status, _ = await node.call("GET", f"{path}/{index}")
                statuses.add(status)
                if status == 200:
                    nodes.insert(0, nodes.pop(place))
                    found += 1
                    break
            if found == k:
                break
        self.note("census", drained, block=block, found=found, statuses=sorted(statuses))
