"""Streams blocks, reads them as they come, and checks what the readers were told."""
# mypy: allow-untyped-calls

import asyncio
import collections
import contextlib
import json
import random
from collections.abc import AsyncIterator
from typing import Any

import signatures
import twins
from client import bytes_of
from cluster import Node as Process
from drains import RESTART
from handover import Record
from world import Node

# How long a reader waits for each slice.
READ_MS = 8000


class Player(twins.Player):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        # How the first publish of each slot is streamed, and the dice for that.
        self.streams: dict[int, tuple[Record, random.Random]] = {}

    async def do_propose(self, turn: Record, rng: random.Random) -> None:
        # A block that may have been published early can be published again, but not streamed.
        if "stream" in turn and not turn.get("early"):
            self.streams[turn["slot"]] = turn["stream"], rng
            for node in rng.sample(self.nodes, 2):
                self.spawn(self.read_stream(node, turn["slot"]))
        await super().do_propose(turn, rng)

    async def call(self, op: str, node: Process, method: str, *rest: Any, **details: Any) -> Any:
        if op != "publish" or details["slot"] not in self.streams:
            return await super().call(op, node, method, *rest, **details)
        path, body, read = rest
        parts = self.parts(node, body, *self.streams.pop(details["slot"]))
        path = path.replace("/block", "/stream")
        return await super().call("publish", node, method, path, parts, read, **details)

    async def parts(
        self, node: Process, body: bytes, how: Record, rng: random.Random
    ) -> AsyncIterator[bytes]:
        cut = rng.randint(0, len(body))
        yield body[:cut]
        await asyncio.sleep(how["pause"])
        if how["fault"] == "hang up":
            raise ConnectionAbortedError
        if how["fault"]:
            victim = node if how["fault"] == "kill proposer" else rng.choice(self.nodes)
            action = {**RESTART, "node": victim.number, "signal": "KILL", "disk": "kept"}
            self.spawn(self.do_restart({**action, "seconds": 0}, None), self.faults)
            await asyncio.sleep(0.05)
        yield body[cut:]

    async def read_stream(self, node: Process, slot: int) -> None:
        if not node.is_up:
            return
        began, run, answer = self.now(), node.run, b""
        with contextlib.suppress(OSError, EOFError):
            path = f"/v1/slots/{slot}/stream?timeout_ms={READ_MS}"
            reader, writer = await node.request("GET", path, b"", is_fresh=True)
            with contextlib.closing(writer):
                if b"chunked" not in await reader.readuntil(b"\r\n\r\n"):
                    return
                while size := int(await reader.readline() or b"0", 16):
                    answer += (await reader.readexactly(size + 2))[:-2]
        read, slices = b"", 0
        while length := int.from_bytes(answer[:4]):
            read, answer, slices = read + answer[4 : 4 + length], answer[4 + length :], slices + 1
        end = json.loads(answer[4:]) if answer.endswith(b"\n") else {}
        attempts = self.model.attempts.items()
        offered = [block for block, turns in attempts if any(it == slot for it, _ in turns)]
        offered += self.tempted.get(slot, [])
        self.note(
            "read",
            node,
            run=run,
            began=began,
            slot=slot,
            slices=slices,
            is_start=not read or any(bytes_of(it).startswith(read) for it in offered),
            whole=next((it for it in offered if bytes_of(it) == read), None),
            **end,
        )


class Checker(signatures.Checker):
    """This class adds the rules for readers to those that it inherits."""

    def __init__(self) -> None:
        super().__init__()
        # The slots whose proposers are known to have withdrawn a stream, and to have signed a block.
        self.endings: dict[int, set[str]] = collections.defaultdict(set)

    def note_ending(self, record: Record, ending: str) -> None:
        slot = record["slot"]
        self.endings[slot].add(ending)
        if len(self.endings[slot]) > 1 and not self.may_have_forgotten(slot):
            self.fail(record, "a withdrawn stream has a block")

    def may_have_forgotten(self, slot: int) -> bool:
        """Slices are in no peer's record, so a lost disk or a twin may use their slot again."""
        proposer = self.proposers[slot]
        tries = [it[slot, proposer] for it in self.attempts.values() if (slot, proposer) in it]
        since = min([*tries, self.first_signed_at.get((proposer, slot), self.now)])
        return self.nodes[proposer].disk_since > since or self.had_twin(proposer, since)

    def on_publish(self, record: Record, node: Node) -> None:
        if record["status"] == 200 and self.proposers.get(record["slot"]) == record["node"]:
            self.note_ending(record, "signed")
        super().on_publish(record, node)

    def on_read(self, record: Record, _: Node) -> None:
        slot, verdict, reason = record["slot"], record.get("verdict"), record.get("reason")
        self.counts[f"readers told {reason or verdict or 'nothing'}"] += 1
        self.counts["readers of several slices"] += record["slices"] > 1
        if not record["is_start"] and not self.may_have_forgotten(slot):
            self.fail(record, "a reader gets wrong bytes")
        if verdict == "available":
            block = record["whole"]
            if block is None or bytes_of(self.blocks.get(record["root"], block)) != bytes_of(block):
                self.fail(record, "a reader gets wrong bytes", "called available")
        elif verdict == "invalid" or reason == "contradicted" and not self.may_have_forgotten(slot):
            self.fail(record, "an honest stream is called false", reason)
        elif reason == "withdrawn":
            self.note_ending(record, "withdrawn")
