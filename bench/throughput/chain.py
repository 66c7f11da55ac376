"""A chain that publishes blocks in turn, gets each at every other validator, and checks it."""

import ctypes
import json
import os
import queue
import threading
import time
from collections import defaultdict
from collections.abc import Callable

from cluster import Api, Cluster

# Slot S's block is the same noise from byte SHIFT * S on, so no two blocks share a chunk.
SHIFT = 61

# Unlike ==, this lets other threads run.
memcmp = ctypes.CDLL(None).memcmp
memcmp.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t]


def address(buffer: bytearray | memoryview) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class Chain:
    """Each validator has threads of its own, so that a busy one holds up no other."""

    def __init__(self, cluster: Cluster, block_bytes: int, slots: int, window: int) -> None:
        self.cluster = cluster
        self.block_bytes = block_bytes
        self.window = window
        self.keys = [status["key"] for status in cluster.statuses()]
        self.noise = bytearray(os.urandom(block_bytes + SHIFT * (slots + 1)))
        # By slot and validator: when each thing happened, and the figures of its events.
        self.seen: dict[tuple[int, int], dict[str, float]] = defaultdict(dict)
        self.done: queue.Queue[int | OSError] = queue.Queue()
        self.turns: list[queue.Queue[int]] = [queue.Queue() for _ in self.keys]
        self.wanted: list[queue.Queue[tuple[int, str]]] = [queue.Queue() for _ in self.keys]
        for node in range(len(self.keys)):
            for job in [self.watch, self.follow] + [self.get] * window:
                threading.Thread(target=self.guard, args=[job, node], daemon=True).start()

    def proposer(self, slot: int) -> int:
        return slot % len(self.keys)

    def receivers(self, slot: int) -> list[int]:
        return [node for node in range(len(self.keys)) if node != self.proposer(slot)]

    def block(self, slot: int) -> memoryview:
        return memoryview(self.noise)[SHIFT * slot : SHIFT * slot + self.block_bytes]

    def run(self, slots: range) -> None:
        """Begins each slot as soon as fewer blocks than the window are on their way."""
        left: dict[int, int] = {}

        def wait_until_at_most(blocks: int) -> None:
            while len(left) > blocks:
                slot = self.done.get()
                if isinstance(slot, OSError):
                    raise slot
                left[slot] -= 1
                if not left[slot]:
                    del left[slot]

        for slot in slots:
            wait_until_at_most(self.window - 1)
            left[slot] = len(self.keys) - 1
            for turns in self.turns:
                turns.put(slot)
        wait_until_at_most(0)

    def guard(self, job: Callable[[int], None], node: int) -> None:
        try:
            job(node)
        except OSError as error:
            self.done.put(error)

    def watch(self, node: int) -> None:
        for line in self.cluster.api(node).send("GET", "/v1/events").makefile("rb"):
            if line.startswith(b"data:"):
                event = json.loads(line[5:])
                seen = self.seen[event.get("slot"), node]
                seen.setdefault(event["type"], time.perf_counter())
                seen.update({name: ms for name, ms in event.items() if name.endswith("_ms")})

    def publish(self, api: Api, slot: int) -> str:
        reply = api.call("POST", f"/v1/slots/{slot}/block", self.block(slot))
        return str(json.loads(reply)["root"])

    def fetch(self, api: Api, slot: int, root: str, buffer: bytearray) -> bytearray:
        """Gives `buffer` with the block in it, unless the block has another length."""
        return api.call("GET", f"/v1/blocks/{root}?timeout_ms=30000", into=buffer)

    def follow(self, node: int) -> None:
        api, first_unnamed = self.cluster.api(node), 1
        while slot := self.turns[node].get():
            api.call("POST", f"/v1/slots/{slot}")
            for named in range(first_unnamed, slot + 2):
                name = json.dumps({"key": self.keys[self.proposer(named)]})
                api.call("POST", f"/v1/slots/{named}/proposer", name.encode())
            first_unnamed = slot + 2
            if node == self.proposer(slot):
                start = time.perf_counter()
                root = self.publish(api, slot)
                published = time.perf_counter()
                self.seen[slot, node].update(start=start, sent=api.sent_at, published=published)
                for receiver in self.receivers(slot):
                    self.wanted[receiver].put((slot, root))

    def get(self, node: int) -> None:
        api, buffer = self.cluster.api(node), bytearray(b"\1") * self.block_bytes
        while True:
            slot, root = self.wanted[node].get()
            body = self.fetch(api, slot, root, buffer)
            self.seen[slot, node]["got"] = time.perf_counter()
            if body is not buffer or memcmp(address(body), address(self.block(slot)), len(body)):
                raise OSError(f"slot {slot} at validator {node}: wrong bytes")
            self.done.put(slot)
