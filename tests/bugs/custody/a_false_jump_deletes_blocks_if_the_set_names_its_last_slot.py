"""Told slots, 400 retained. The validator set names its last slot, 500, as the documents advise.
The chain is in slot 405.

Every node is told slot 1,000,000 by mistake. Three seconds later all are restarted, and are told
slot 405. That is promised to lose no stored block. But the certified blocks of dozens of slots are
gone from every disk. With --control the set names no last slot."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import Network, conclude, until

RETAINED, NOW = 400, 405


def trial(has_trigger):
    with (
        Network(4, "--told-slots", "--schedule", "0,1,2,3", "--retained-slots", RETAINED) as net,
        ThreadPoolExecutor(4) as pool,
    ):
        if has_trigger:
            roster = (
                open(net.roster)
                .read()
                .replace("\nfirst_slot = 0", "\nfirst_slot = 0\nlast_slot = 500")
            )
            open(net.roster, "w").write(roster)
        net.start_all()
        roots = {}
        for slot in range(1, NOW + 1):
            net.advance(slot)
            roots[slot] = net.publish(slot % 4, slot, os.urandom(2000))
        owed = range(NOW - RETAINED, NOW + 1)

        def lost():
            return [
                slot
                for slot in owed
                if all(net.custody(node, roots[slot]) == 0 for node in net.nodes)
            ]

        until(lambda: not lost(), 10, "a block was never confirmed")

        for node in net.nodes:
            net.call(node, "/v1/slots/1000000", b"")
        time.sleep(3)
        list(pool.map(lambda node: net.kill(node, signal.SIGTERM), net.nodes))
        for node in net.nodes:
            net.start(node)
        net.advance(NOW)
        net.ready(net.nodes)
        gone = lost()
        print(f"back in slot {NOW}: {len(gone)} of {len(owed)} retained blocks are on no disk")
        for slot in gone[-1:]:
            print(
                f"the block of slot {slot}, which is owed until slot {slot + RETAINED}:",
                list(pool.map(lambda node: str(net.get(node, roots[slot], 3000))[:20], net.nodes)),
            )
        return not gone


conclude(trial)
