"""The rig of ../record, in which each node has a link of its own, and a load for it."""

import os
import random
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "record"))

from rig import Small, conclude, isolate, now, sh, sleep, until

__all__ = ["Busy", "Small", "conclude", "isolate", "now", "sh", "sleep", "until"]


async def slices(block):
    for at in range(0, len(block), step := len(block) // 4 + 1):
        yield block[at : at + step]
        await sleep(random.random() * 0.15)


class Busy(Small):
    """Three of five validators publish about 10 kB every 300 ms. A quarter of that is streamed."""

    def __init__(self):
        super().__init__(5, "--slot-ms", 300, "--proposers-per-slot", 3)
        self.waits = []

    async def propose(self, host, slot):
        block, began = os.urandom(1 + int(random.expovariate(1 / 10_000))), now()
        path = f"/v1/slots/{slot}/block?wait=dispersed&timeout_ms=6000"
        if random.random() < 0.25:
            await self.ask(host, f"/v1/slots/{slot}/stream", slices(block))
        elif (await self.ask(host, path, block))[0] in (200, 504):
            self.waits.append((began, now() - began))

    async def chain(self):
        while True:
            slot = self.clock_slot() + 1
            await until(lambda slot=slot: self.clock_slot() >= slot, 5)
            for host in self.hosts:
                self.go(self.propose(host, slot))

    async def uplink(self, host):
        return (await self.ask(host, "/v1/status"))[1]["up_mbps"]

    async def spells(self, host, rules, count, until_mbps):
        """Drops packets for 4 s at a time, until the host's estimate of its uplink has fallen."""
        for _ in range(count):
            self.drop(add=rules)
            await sleep(4)
            self.drop(remove=rules)
            print(f"the node takes its uplink for {(rate := await self.uplink(host)):.2f} Mbps")
            if rate < until_mbps:
                return
            await sleep(2)
