"""Four equal validators, 300 ms apart there and back. All propose a block of 200 bytes in each slot
of 50 ms.

Node 3 is restarted at once, with its disk. It soon has every block, but is not ready for about 45
s. For as long as the chain runs, it answers 503 `catching_up` when it is asked for the blocks of a
slot that a proposer has skipped. With --control node 3 is not restarted."""

import os
import threading
import time

from nodes import PORT, Network, conclude, delay_links


def trial(has_trigger):
    delay_links(4, 0.15)
    with Network(4, "--slot-ms", 50, "--proposers-per-slot", "all") as net:

        def start(node):
            return net.start(
                node,
                "--listen",
                f"127.0.0.1:{PORT + 100 + node}",
                "--max-up-mbps",
                20,
                "--max-down-mbps",
                20,
            )

        for node in net.nodes:
            start(node)
        net.ready(net.nodes)
        now, done = lambda: int((time.time() - net.genesis) / 0.05), threading.Event()
        skipped = now() + 40

        def propose(node):
            last = None
            while not done.wait(0.01):
                if last != (last := now()) and (node, last) != (0, skipped):
                    net.call(node, f"/v1/slots/{last}/block", os.urandom(200))

        for node in net.nodes:
            threading.Thread(target=propose, args=(node,), daemon=True).start()
        try:
            time.sleep(8)
            if has_trigger:
                net.kill(3)
                start(3)
            for seconds in range(1, 81):
                time.sleep(1)
                statuses = [net.call(node, f"/v1/slots/{skipped}/blocks")[0] for node in net.nodes]
                if seconds % 20 == 0 or statuses[3] == 200:
                    print(
                        f"after {seconds} s: ready {net.is_ready(3)}, to fetch"
                        f" {net.call(3, '/v1/status')[1]['custody']['to_fetch']}; the slot's list"
                        f" at each node: {statuses}"
                    )
                if statuses[3] == 200 and net.is_ready(3):
                    return True
        finally:
            done.set()
        time.sleep(8)
        print("8 s after the chain has stopped:", net.call(3, f"/v1/slots/{skipped}/blocks")[0])
        return False


conclude(trial)
