"""A node's disk is full, and its status says to make room or replace the disk. Its network is down
for 7 s. It is then drained. Every block is handed over, and yet it does not become safe to wipe.
The control leaves out the outage."""

import os
import resource
import subprocess
import threading
import time

from operators import PORT, Network, conclude


def trial(has_trigger):
    with Network(4, "--schedule", 0, "--slot-ms", 1000, stakes=[1, 2, 2, 1]) as net:
        net.start_all()
        is_over = threading.Event()

        def publish():
            for slot in range(net.slot() + 1, 200):
                if not is_over.is_set():
                    net.await_slot(slot)
                    net.call(0, f"/v1/slots/{slot}/block", os.urandom(100_000))

        chain = threading.Thread(target=publish)
        chain.start()
        try:
            time.sleep(3)
            root = net.supply(3, os.urandom(10_000))
            # The node has inherited that SIGXFSZ is ignored, so a limit on a file's size acts as a
            # full disk.
            resource.prlimit(net.process[3].pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
            time.sleep(4)
            if has_trigger:
                rules = (
                    "table inet cut { chain in { type filter hook input priority 0; udp dport"
                    f" {PORT + 3} drop; udp sport {PORT + 3} drop; }}; }}"
                )
                subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
                time.sleep(7)
                subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
            time.sleep(5)
            code, said = net.swell(3, "drain", "--timeout", 90)
        finally:
            is_over.set()
            chain.join()
        print(f"swell drain exits with {code}: {said}")
        print(
            net.status(3)["custody"],
            "and the others list",
            [net.custody(node, root) for node in range(3)],
            "chunks of its supply",
        )
        return code == 0


conclude(trial)
