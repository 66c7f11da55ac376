"""Seven validators, in slots of 200 ms. Validator 0 has a hot spare. Validator 6 is far from the
spare: 100 ms each way.

The active process loses every peer but validator 6. It is ready, and goes on signing. The spare is
then started, and reaches everybody. It hears a quorum before it hears its twin, and signs too. Each
node's chain offers it every block, and relies on 503 `standby`.

With --control there is no cut."""

import collections
import os
import select
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import PORT, Network, conclude, cut, happens

FAR, PROXY, DELAY = 6, PORT + 500, 0.1


def delay():
    """Passes the spare's datagrams to the far validator and back."""
    front, back = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
    front.bind(("127.0.0.1", PROXY))
    queue, client = collections.deque(), None
    end = time.monotonic() + 180
    while time.monotonic() < end:
        for source in select.select([front, back], [], [], 0.002)[0]:
            data, sender = source.recvfrom(65536)
            client = sender if source is front else client
            queue.append((time.monotonic() + DELAY, source is front, data))
        while queue and queue[0][0] <= time.monotonic():
            _, is_outward, data = queue.popleft()
            (
                back.sendto(data, ("127.0.0.1", PORT + FAR))
                if is_outward
                else front.sendto(data, client)
            )


def trial(has_trigger):
    threading.Thread(target=delay, daemon=True).start()
    with Network(7, "--slot-ms", 200, schedule=[0]) as net, ThreadPoolExecutor(16) as pool:
        net.start_all()
        net.ready(net.nodes)
        net.publish(0, net.slot(), os.urandom(20_000))
        spare, roster = net.add_spare(0), f"{net.folder}/far.toml"
        open(roster, "w").write(open(net.roster).read().replace(f":{PORT + FAR}", f":{PROXY}"))
        events = net.events(1)
        if has_trigger:
            cut([0], [1, 2, 3, 4, 5])
        time.sleep(18)

        def offer(node, slot):
            return net.offer(node, slot, os.urandom(20_000))[0]

        for _ in range(4):
            if not happens(lambda: net.is_ready(0), 25):
                print("the active process is not ready, so no spare may be started")
                break
            net.start(spare, "--roster", roster)
            offers, first = {}, net.slot() + 1
            for slot in range(first, first + 40):
                net.wait_for_slot(slot)
                offers[slot] = [pool.submit(offer, node, slot) for node in (0, spare)]
            signers = [
                "".join(name for name, it in zip("AS", both, strict=False) if it.result())
                for both in offers.values()
            ]
            print(
                "who signed each slot, the Active or the Spare:",
                " ".join(it or "-" for it in signers),
            )
            if "AS" in signers:
                print(
                    "equivocations that validator 1 reports:",
                    sum(event["type"] == "equivocation" for event in events),
                )
                return False
            net.kill(spare, signal.SIGTERM)
        return True


conclude(trial)
