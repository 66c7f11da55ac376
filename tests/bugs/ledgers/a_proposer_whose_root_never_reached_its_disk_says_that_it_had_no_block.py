"""A proposer's disk begins to fail during a stream, and a partition leaves it with one validator.
It finishes the block, which that validator confirms. It restarts with a sound disk on the other
side of the partition, and a reader there is told `abandoned`. Once the partition ends, every node
has the block, and gathers a certificate for it. By reading, a power cut can do the same.

Promise: `Unfinished` "comes once the proposer has signed that it has no block for the slot"
(docs/embedding.md). A restart or cut "may cost time, but never a right answer".

Cause: `Guard::record` does not sync the root, and only warns if the write fails. Yet
`Keeper::has_broken_off` takes a reservation with no root for proof that nothing was signed.

--control leaves the disk sound."""

import asyncio
import contextlib
import os
import struct
from pathlib import Path

from rig import conclude, read_head, sh, sleep

SHIM = Path(__file__).resolve().parents[3] / "histories/shim.c"
FAILING_WRITES = struct.pack("qqq", 0, 2, 100)


async def trial(rig, has_trigger):
    knobs, spawn = rig.top / "knobs", rig.spawn
    knobs.write_bytes(bytes(24))
    sh("cc", "-shared", "-fPIC", "-o", rig.top / "shim.so", SHIM, "-ldl")
    data = rig.work / "validator-0/data"
    shim = ("env", f"LD_PRELOAD={rig.top}/shim.so", f"KNOBS={knobs}", f"DATA={data}")
    rig.spawn = lambda name, *words: spawn(name, *(shim if name == "host-0" else ()), *words)
    proposer, holder, reader, _ = await rig.begin()
    await proposer.certify(await rig.reach(rig.clock_slot() + 1))
    slot = await rig.reach(rig.clock_slot() + 1)
    block = os.urandom(40_000)
    head = f"POST /v1/slots/{slot}/stream HTTP/1.1\r\nHost: x\r\nContent-Length: {len(block)}\r\n"
    answer, body = await asyncio.open_unix_connection(str(proposer.home / "api"))
    with contextlib.closing(body):
        body.write(f"{head}Authorization: Bearer {proposer.token}\r\n\r\n".encode() + block[:9000])
        await sleep(0.4)
        rig.cut_off([proposer, holder])
        if has_trigger:
            with open(knobs, "r+b") as file:
                file.write(FAILING_WRITES)
        body.write(block[9000:])
        print("finishing the stream gives", (await read_head(answer))[0])
    await sleep(1.5)
    listed = (await holder.ask("/v1/status"))[1]["blocks"]
    roots = [it["root"] for it in listed if it["slot"] == slot and it["state"] == "available"]
    await proposer.stop()
    knobs.write_bytes(bytes(24))
    rig.cut_off([holder])
    await proposer.start()
    await rig.wait_ready([proposer, reader])
    await rig.reach(slot + 5)
    _, stream = await reader.ask(f"/v1/slots/{slot}/stream?timeout_ms=15000")
    end = stream[stream.rindex(b'{"verdict"') :].decode().strip()
    print("the reader is told", end)
    rig.drop()
    await sleep(5)
    for root in roots:
        status, _ = await reader.ask(f"/v1/blocks/{root}/certificate?timeout_ms=12000")
        print(f"after the partition, asking that node for a certificate gives {status}")
        return "abandoned" in end and status == 200
    return False


conclude(trial, 4, "--slot-ms", 2000, "--schedule", 0)
