"""Seven validators, all with addresses, in slots of 100 ms. Validator 0 has 5 of the 11 stake, and
a hot spare. Nothing is cut or wiped.

The active process is killed, and started again about a second later, as a supervisor would. It
links to only a few peers at first, has a quorum with three, and signs. The spare's lease runs out,
it has a quorum with the other three, and signs too. Each node's chain offers it every block, and
relies on 503 `standby`. The kill is repeated for up to 150 s.

With --control the process is started again after 5 s, when the spare has taken over."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import Network, conclude, until


def trial(has_trigger):
    stakes = {0: 5} | dict.fromkeys(range(1, 7), 1)
    with (
        ThreadPoolExecutor(60) as pool,
        Network(7, "--slot-ms", 100, members=stakes, schedule=[0]) as net,
    ):
        net.start_all()
        net.ready(net.nodes)
        net.publish(0, net.slot(), os.urandom(20_000))
        spare, events, end = net.add_spare(0), net.events(1), time.monotonic() + 150

        def offer(node, slot):
            return net.offer(node, slot, os.urandom(2000))[0]

        time.sleep(7)
        while time.monotonic() < end:
            net.ready([0])
            net.start(spare)
            until(lambda: net.stands_by(spare) or net.stands_by(0), 20, "neither process stands by")
            if net.stands_by(spare):
                time.sleep(random.uniform(1, 2))
                offer(0, net.slot())
                net.kill(0)
                time.sleep(downtime := random.uniform(0.8, 1.2) if has_trigger else 5)
                net.start(0)
                offers, first = [], net.slot() + 1
                for slot in range(first, first + 30):
                    net.wait_for_slot(slot)
                    offers.append([pool.submit(offer, node, slot) for node in (0, spare)])
                signers = [
                    "".join(name for name, it in zip("FS", both, strict=False) if it.result())
                    for both in offers
                ]
                print(
                    f"back after {downtime:.2f} s; who signed each slot, the First or the Spare:",
                    " ".join(it or "-" for it in signers),
                )
                if "FS" in signers:
                    time.sleep(5)
                    print(
                        "equivocations that validator 1 reports:",
                        sum(event["type"] == "equivocation" for event in events),
                    )
                    return False
            net.kill(spare, signal.SIGTERM)
            until(
                lambda: len(net.status(0)["peers"]) == 6,
                30,
                "the first process does not link to all its peers",
            )
        return True


conclude(trial)
