"""The rig of ../twins, and what the scripts here add to it."""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "twins"))

from pairs import (
    PORT,
    Network,
    begin_stream,
    conclude,
    cut,
    happens,
    heal,
    insist,
    read_stream,
    reports_equivocation,
    start_spare,
    until,
)

__all__ = [
    "PORT",
    "Network",
    "begin_stream",
    "block",
    "both_sign",
    "conclude",
    "cut",
    "happens",
    "heal",
    "insist",
    "move_address",
    "part",
    "read_stream",
    "reports_equivocation",
    "signs_soon",
    "start_spare",
    "until",
]


def block():
    return os.urandom(20_000)


def signs_soon(net, node, seconds):
    """Offers a block in each slot of a chain that follows the clock, until one is signed."""
    said = []

    def signs():
        said.append(net.offer(node, net.slot(), block())[1])
        return said[-1] == "200"

    has_signed = happens(signs, seconds, 0.3)
    print(f"node {node} says {sorted(set(said))}; /readyz: {net.call(node, '/readyz')}")
    return has_signed


def both_sign(net, active, other, seconds):
    """Offers two processes of a key a block each in every slot of a chain that follows the clock.
    Returns True once both sign one slot."""
    said = set()

    def signs():
        slot = net.slot() + 1
        net.wait_for_slot(slot)
        first = net.offer(active, slot, block())[0]
        second, word = net.offer(other, slot, block())
        said.add((bool(first), word))
        if first and second:
            print(f"slot {slot}: node {active} signs {first}, and node {other} signs {second}")
        return first and second

    have_signed = happens(signs, seconds)
    print("(does the first sign, what the other says):", sorted(said))
    assert any(first for first, _ in said)
    return have_signed


def move_address(node, to, seen_by):
    """Has the address of `node` lead to the node `to`, as a floating address does."""
    ports = ", ".join(str(PORT + it) for it in seen_by)
    rules = (
        "table ip moved { chain out { type nat hook output priority -100;"
        f" udp sport {{ {ports} }} udp dport {PORT + node} dnat to 127.0.0.1:{PORT + to}; }}; }}"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def part(nodes, others):
    """Like `cut`, but it goes by the processes' own ports, whatever addresses have moved."""
    one, other = (", ".join(str(PORT + it) for it in side) for side in (nodes, others))
    rules = (
        "table inet cut { chain out { type filter hook output priority 0;"
        f" udp sport {{ {one} }} udp dport {{ {other} }} meta mark set 1;"
        f" udp sport {{ {other} }} udp dport {{ {one} }} meta mark set 1; }};"
        " chain in { type filter hook input priority 0; meta mark 1 drop; }; }"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
