"""Told slots, 100 retained. The chain publishes a block in each of 450 slots, and each node
supplies it before it votes. In slot 450 node 0 is supplied with one more block. The nodes restart,
and the chain replays from slot 1: it tells each slot, and gets that slot's block. It is back in
slot 450, and then goes on slowly.

The supplied block is owed until slot 550. It is deleted before slot 470, and every node says that
it is expired or missing. With --control the replay tells the same slots at the same pace, and gets
no block. With --alone the set has one validator. With --default the retention and `slot_ms` are the
defaults, and the chain supplies only that one block; that takes twelve minutes."""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import Network, conclude

LAST = 450


def trial(has_trigger):
    count, is_default = 1 if "--alone" in sys.argv else 4, "--default" in sys.argv
    settings, running_time = (
        ([], 612) if is_default else (["--slot-ms", 700, "--retained-slots", 100], 73)
    )
    with (
        Network(
            count, "--told-slots", "--schedule", ",".join(map(str, range(count))), *settings
        ) as net,
        ThreadPoolExecutor(8) as pool,
    ):
        net.start_all()
        roots = {}
        for slot in range(1, LAST + 1):
            net.advance(slot)
            block = os.urandom(500)
            roots[slot] = net.publish(
                slot % count, slot, block, "?wait=dispersed" if count > 1 else ""
            )
            if not is_default:
                list(pool.map(lambda node: net.supply(node, block), net.nodes))
        precious = os.urandom(100_000)
        root = net.supply(0, precious)

        def listing():
            return net.call(0, f"/v1/blocks/{root}/custody")[1]

        time.sleep(3)
        print(f"supplied in slot {LAST}; /custody names slot {listing()['slot']}")

        list(pool.map(lambda node: net.kill(node, signal.SIGTERM), net.nodes))
        for node in net.nodes:
            net.start(node)
        for slot in range(1, LAST + 1):
            net.advance(slot)
            if has_trigger:
                list(pool.map(lambda node: net.get(node, roots[slot], 300), net.nodes))
            time.sleep(0.02)
        net.ready(net.nodes)
        print(
            f"the replay is back in slot {LAST}; /custody names slot {listing().get('slot')}, with"
            f" {len(listing().get('chunks', []))} chunks"
        )

        for slot in range(LAST + 1, LAST + 21):
            time.sleep((running_time + 4) / 20)
            net.advance(slot)
            if net.call(0, f"/v1/blocks/{root}/chunks/0")[0] == 404:
                break
        answers = list(pool.map(lambda node: net.get(node, root, 5000), net.nodes))
        print(f"in slot {slot}:", ["available" if it == precious else it for it in answers])
        return answers[0] == precious


conclude(trial)
