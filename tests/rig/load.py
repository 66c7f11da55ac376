"""A chain and its clients, which call every process of a network at once until they are stopped.

They assert nothing. The checker judges what they were told.
"""

import contextlib
import http.client
import random
import threading
import time
from typing import NamedTuple

from .steps import SetupError, background

SIZES = (1, 900, 20_000, 20_000, 70_000, 150_000, 400_000)
UNKNOWN_ROOT = "ab" * 32


class Block(NamedTuple):
    """A supplied block has no proposer, and its slot is that of the call."""

    root: str
    slot: int
    proposer: str | None


class Chain:
    """Its slots follow the clock, or are told. Told slots can stall, and a node can lag."""

    def __init__(self, net, schedule, per_slot):
        self.net, self.per_slot = net, per_slot
        self.turns = [net[index].key for index in schedule]
        self.told, self.is_stalled, self.lagging = 1, False, set()
        net.record.add("schedule", keys=[it.key for it in net], turns=self.turns, per_slot=per_slot)

    @property
    def slot(self):
        return self.net.slot() if self.net.genesis else self.told

    def proposers(self, slot):
        first = slot * self.per_slot
        return [self.turns[(first + nth) % len(self.turns)] for nth in range(self.per_slot)]

    def tick(self):
        self.told += not self.is_stalled


class Load:
    def __init__(self, net, chain, seed):
        self.net, self.chain, self.seed = net, chain, seed
        self.signed, self.confirmed, self.bytes = [], [], []
        self._is_over, self._loops, self._told, self._heard = threading.Event(), [], {}, {}
        net.sandbox.callback(self._is_over.set)
        self._repeat(lambda *_: chain.tick(), None, net.slot_s)

    def drive(self, node):
        """Tells the node its slots, and follows its events, whenever it runs."""
        self._repeat(self._listen, node, 0.1)
        if not self.net.genesis:
            self._repeat(self._tell, node, 0.02)

    def call(self, node):
        """Starts the node's clients."""
        for step, pause in [(self._propose, 0.2)] * 3 + [(self._ask, 0.12)] * 3:
            self._repeat(step, node, pause)
        self._repeat(self._read, node, 0.3)
        self._repeat(self._supply, node, 3)

    def stop(self):
        self._is_over.set()
        for loop in self._loops:
            loop.result()

    def _repeat(self, step, node, pause):
        draw = random.Random(f"{self.seed} {len(self._loops)}")

        def loop():
            while not self._is_over.wait(pause):
                if node is None or node.is_running:
                    # A process can die under any call.
                    with contextlib.suppress(OSError, http.client.HTTPException):
                        step(node, draw)

        self._loops.append(background(loop))

    def _listen(self, node, _):
        if self._heard.get(node) != (run := node.run):
            with contextlib.suppress(SetupError):
                node.events()
                self._heard[node] = run

    def _tell(self, node, _):
        now = node.run, self.chain.slot
        is_due = self._told.get(node) != now and node not in self.chain.lagging
        if is_due and node.call(f"/v1/slots/{now[1]}", b""):
            self._told[node] = now

    # Writing. Three clients at each process of a key offer different blocks for the same slots.

    def _propose(self, node, draw):
        slot = max(1, self.chain.slot + draw.choice((-2, -1, 0, 0, 0, 0, 0, 1)))
        if node.key not in self.chain.proposers(slot):
            return
        is_again = self.bytes and draw.random() < 0.1
        data = draw.choice(self.bytes[-150:]) if is_again else draw.randbytes(draw.choice(SIZES))
        query = {"wait": "dispersed", "timeout_ms": 2500} if draw.random() < 0.75 else {}
        if draw.random() < 0.7:
            reply = node.offer(slot, data, **query)
        elif (reply := self._stream(node.open_stream(slot, **query), data, draw)) is None:
            return
        if reply:
            self.bytes.append(data)
            self.signed.append(Block(reply.root, slot, node.key))
            if query:
                self.confirmed.append(Block(reply.root, slot, node.key))

    @staticmethod
    def _stream(stream, data, draw):
        half = len(data) // 2 + 1
        stream.write(data[:half])
        time.sleep(draw.choice((0, 0.1, 0.3, 0.6)))
        if draw.random() < 0.25:
            return stream.abandon()
        return (stream.write(data[half:]) if data[half:] else stream).finish()

    def _supply(self, node, draw):
        slot, data = self.chain.slot, draw.randbytes(draw.choice(SIZES[1:]))
        if reply := node.offer_supply(data, slot=slot):
            self.signed.append(Block(reply.root, slot, None))
            if node.key in self.chain.turns:
                self.confirmed.append(Block(reply.root, slot, None))

    # Reading.

    def _ask(self, node, draw):
        known = self.signed[-draw.choice((4, 20, 100, 10_000)) :]
        if not known or draw.random() < 0.03:
            known = [Block(UNKNOWN_ROOT, self.chain.slot, None)]
        root, slot, proposer = draw.choice(known)
        questions = [
            lambda: node.fetch(root, draw.choice((0, 300, 1500)), slot=draw.choice((None, slot))),
            lambda: node.fetch(root, 300, slot=slot),
            lambda: node.header(root),
            lambda: node.header(root, slot=slot, proposer=draw.choice((None, proposer))),
            lambda: node.slot_blocks(slot),
            lambda: node.slot_blocks(max(0, self.chain.slot - draw.randrange(-1, 12))),
            lambda: self._certify(node, draw, root, slot, proposer),
            lambda: node.custody(root),
            lambda: node.chunk(root, draw.randrange(64)),
            node.readiness,
        ]
        for question in draw.sample(questions, 2):
            question()

    def _certify(self, node, draw, root, slot, proposer):
        if proposer and (
            reply := node.certificate(root, slot=slot, proposer=proposer, timeout_ms=800)
        ):
            self.confirmed.append(Block(root, slot, proposer))
            draw.choice(self.net.nodes).verify(reply.json)

    def _read(self, node, draw):
        slot = max(1, self.chain.slot - draw.choice((0, 0, 0, 1, 2, 8, 30, 130)))
        node.read_stream(slot, proposer=draw.choice(self.chain.proposers(slot)), timeout_ms=1500)
