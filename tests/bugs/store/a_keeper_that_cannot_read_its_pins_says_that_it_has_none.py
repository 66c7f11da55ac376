"""A node with a new disk asks for the records of its supplies while its keeper's file of pins does
not read. The keeper says that there are none. The node is ready without its supplied block, and
does not ask again when the file reads.

With --control the file always reads."""

import os
import shutil
import signal
import time

from disks import READS, Network, conclude


def trial(has_trigger):
    with Network(2, "--slot-ms", 1000) as net:
        net.trouble(1)
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))
        block = os.urandom(200_000)
        root = net.supply(0, block)
        net.supply(1, block)
        time.sleep(3)

        net.kill(0)
        shutil.rmtree(net.disk(0))
        net.kill(1, signal.SIGTERM)
        net.trouble(1, READS if has_trigger else 0, ".pins")
        assert net.start(1) and net.start(0)
        time.sleep(4)
        net.trouble(1)

        for _ in range(70):
            time.sleep(1)
            if net.call(0, f"/v1/blocks/{root}/chunks/0")[0] == 200:
                return True
        status = net.call(0, "/v1/status")[1]
        print(
            f"70 s after the keeper could read again, the node has {net.custody(0, root)} chunks of"
            f" {net.custody(1, root)}; ready: {status['ready']}, {status['custody']}"
        )
        return False


conclude(trial)
