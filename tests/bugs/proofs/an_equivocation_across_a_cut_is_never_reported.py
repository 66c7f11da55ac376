"""A proposer signs two roots for a slot while the network is cut in two. Each half keeps one.
After the cut has ended, no node ever reports the equivocation.

The proposer is a liar with a third of the stake. It reaches one half, and once wiped the other.
With --control the cut ends as soon as both blocks are out."""

import os
import subprocess
import time

from nodes import PORT, Network, conclude, until

LEFT, RIGHT = [1, 2, 3], [4, 5, 6]


def part(*pairs):
    """Drops all UDP between the two groups of each pair, and no other."""
    ports = [(PORT + a, PORT + b) for one, other in pairs for a in one for b in other]
    drops = "".join(
        f"udp sport {a} udp dport {b} drop; udp sport {b} udp dport {a} drop; " for a, b in ports
    )
    chain = f"chain in {{ type filter hook input priority 0; {drops} }}"
    rules = f"table inet cut\ndelete table inet cut\ntable inet cut {{ {chain}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def trial(has_trigger):
    with Network(7, "--told-slots", stakes=[3] + [1] * 6) as net:
        roster = open(net.roster).read()
        open(net.roster, "w").write(roster.replace("seed =", "schedule = [0]\nseed ="))
        honest, halves, roots = LEFT + RIGHT, [(LEFT, RIGHT)] * has_trigger, []
        net.start_crooked(0)
        net.each(net.start, honest)
        net.each(lambda node: net.tell(node, 7))
        net.ready(net.nodes)
        events = {node: net.follow(node) for node in honest}
        for near, far in (LEFT, RIGHT), (RIGHT, LEFT):
            part(([0], far), (LEFT, RIGHT))
            if roots:
                net.wipe(0)
                net.start_crooked(0)
                net.tell(0, 7)
                net.ready([0])
                # An emptied node gives up two slots. The liar uses the next to sign slot 7 again.
                net.each(lambda node: net.tell(node, 9), [0, *near])
            roots += net.crooked(0, 9 if roots else 7, os.urandom(100_000), signed_slot=7)
            until(lambda: all(net.custody(it, roots[-1]) for it in near), 30, "no block has come")
            net.kill(0)
        part(*halves)
        # The cut lasts for 15 slots of 2 s, which outlasts the links.
        for slot in range(8, 43):
            reporters = [n for n in honest if any(it["type"] == "equivocation" for it in events[n])]
            if slot == 23:
                assert not (has_trigger and reporters), "a header has crossed the cut"
                part()
            if reporters == honest:
                break
            net.each(lambda node: net.tell(node, slot), honest)
            time.sleep(2)
        print("these nodes have reported the equivocation:", reporters)
        return bool(reporters)


conclude(trial)
