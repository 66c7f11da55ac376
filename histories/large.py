"""Draws a short history among 140 validators. Above 128, no node is linked to all the others."""

import random
from typing import Any

VALIDATORS = 140
SLOT_MS = 3000
# A fault of this length lasts until the next calm spell.
UNTIL_CALM = 1000


def draw(seed: int) -> dict[str, Any]:
    rng, everyone = random.Random(seed), list(range(VALIDATORS))
    actions: list[dict[str, Any]] = []

    def add(at: int, do: str, **details: Any) -> None:
        actions.append({"at": at, "do": do, "lot": rng.getrandbits(32), **details})

    # Validator n proposes in slot n, so the faults spare the first ones.
    victims = rng.sample(everyone[15:], 42)
    site, killed, wiped, paused = victims[:20], victims[20:34], victims[34:38], victims[38:41]
    add(1, "calm")
    for at in 2, 3, 6, 7:
        details = {"round": 0, "wait": True, "delay": 0, "voters": [], "suppliers": []}
        add(at, "propose", block=f"random:{rng.randint(1000, 100_000)}:{at}", **details)
    add(5, "cut", nodes=site, seconds=UNTIL_CALM, stalls=False, one_way=False)
    for node in killed:
        add(5, "restart", node=node, signal="KILL", seconds=12, disk="kept", rewind=0)
    for node in paused:
        add(5, "pause", node=node, seconds=10)
    add(6, "drain", node=victims[41], seconds=20, away=0)
    for node in wiped + site[:2]:
        add(8, "restart", node=node, signal="KILL", seconds=0, disk="empty", rewind=0)
    # Its key is then asked to sign its slot again.
    add(9, "set_up_again", node=7, seconds=0)
    add(14, "calm")
    add(15, "drain_all", nodes=[victims[41]])
    first_set = {"slot": 0, "members": everyone, "stakes": [1] * VALIDATORS, "turns": "listed"}
    network = {
        "kind": "told",
        "slot_ms": SLOT_MS,
        "pace_ms": SLOT_MS,
        "rounds": 1,
        "retained": 100,
        "retention": 100,
        "heights": 16,
        "first_height": 1,
        "validators": VALIDATORS,
        "upstreams": [],
        "mbps": 10,
        "has_bls": True,
        "habits": ["jump"] * VALIDATORS,
        "archives": [],
        "first_set": {**first_set, "seed": rng.randbytes(32).hex()},
    }
    actions.sort(key=lambda action: action["at"])
    return {"seed": seed, "features": ["copies", "drains"], "network": network, "actions": actions}
