"""Six equal validators, of which three have no address, in slots of 200 ms. Validator 0 has a hot
spare. Nothing is ever cut or wiped.

The first process is stopped cleanly, and started again 3.5 s later. The spare has taken over by
then. The validators with no address can dial only the first process. They give it a quorum before
it has dialled any peer that it shares with the spare, and both sign. Each node's chain offers it
every block, and relies on 503 `standby`.

With --control every validator has an address."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import Network, conclude, until


def trial(has_trigger):
    with (
        ThreadPoolExecutor(40) as pool,
        Network(
            6, "--slot-ms", 200, schedule=[0], hidden=range(3, 6) if has_trigger else ()
        ) as net,
    ):
        net.start_all()
        net.ready(net.nodes)
        net.publish(0, net.slot(), os.urandom(20_000))
        spare, events = net.add_spare(0), net.events(1)

        def offer(node, slot):
            return net.offer(node, slot, os.urandom(20_000))[0]

        for downtime in (3.5, 3.5, 3.8, 3.3, 4.2, 7):
            net.ready([0])
            time.sleep(5)
            net.start(spare)
            until(lambda: net.stands_by(spare), 20, "the spare does not stand by")
            time.sleep(5)
            net.kill(0, signal.SIGTERM)
            time.sleep(downtime)
            net.start(0)
            offers, first = [], net.slot() + 1
            for slot in range(first, first + 20):
                net.wait_for_slot(slot)
                offers.append([pool.submit(offer, node, slot) for node in (0, spare)])
            signers = [
                "".join(name for name, it in zip("FS", both, strict=False) if it.result())
                for both in offers
            ]
            print(
                f"back after {downtime} s; who signed each slot, the First or the Spare:",
                " ".join(it or "-" for it in signers),
            )
            if "FS" in signers:
                time.sleep(3)
                print(
                    "equivocations that validator 1 reports:",
                    sum(event["type"] == "equivocation" for event in events),
                )
                return False
            net.kill(spare, signal.SIGTERM)
        return True


conclude(trial)
