"""A proposer has no block for its slot in time, and signs that word. Readers are told `abandoned`.
Its wall clock then steps back by two slots, as NTP may do. The same process now signs a block for
that slot, which gets a certificate.

Promise: *abandoned* is final, and a wrong clock "may cost time, but never a right answer".

Cause: `Parts::give_word` in custody/src/custody/closing.rs goes by the current slot, and signing
never looks at the words that were given. W170 needs a restart for the same effect.

--control leaves the clock alone."""

import os
import struct
from pathlib import Path

from rig import conclude, sh, sleep

SHIM = Path(__file__).resolve().parents[3] / "histories/shim.c"


async def trial(rig, has_trigger):
    knobs, spawn = rig.top / "knobs", rig.spawn
    knobs.write_bytes(bytes(24))
    sh("cc", "-shared", "-fPIC", "-o", rig.top / "shim.so", SHIM, "-ldl")
    shim = ("env", f"LD_PRELOAD={rig.top}/shim.so", f"KNOBS={knobs}", "DATA=/nowhere")
    rig.spawn = lambda name, *words: spawn(name, *(shim if name == "host-0" else ()), *words)
    proposer, reader, *_ = await rig.begin()
    slot = await rig.reach(rig.clock_slot() + 3)
    _, stream = await reader.ask(f"/v1/slots/{slot}/stream?timeout_ms=30000")
    print(f"{rig.clock_slot() - slot} slots later, a reader is told {stream[4:].decode().strip()}")
    if has_trigger:
        with open(knobs, "r+b") as file:
            file.write(struct.pack("q", -2 * 3000))
    for _ in range(10):
        await sleep(0.2)
        status, answer = await proposer.ask(
            f"/v1/slots/{slot}/block?wait=dispersed&timeout_ms=5000", os.urandom(20_000)
        )
        if answer.get("error") != "wrong_time":
            break
    print("publishing gives", "a certificate" if status == 200 else answer["error"])
    return b"abandoned" in stream and status == 200


conclude(trial, 4, "--slot-ms", 3000, "--schedule", 0)
