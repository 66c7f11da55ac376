"""Four validators; slots of 100 ms, of which 100 are retained. A client asks node 0 for the
certificate of a block that it is about to delete.

While its peers' answers are on their way, node 0 is paused for 2.2 s. The block's validator set
expires meanwhile. When node 0 goes on, it drops that set, reads the first answer, and aborts. The
peers are held for 0.1 s, which stands for a round trip.

With --control the same happens earlier, so the set does not expire during the pause."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import Network, conclude, word

PEERS = (1, 2, 3)


def trial(has_trigger):
    with (
        ThreadPoolExecutor() as pool,
        Network(4, "--slot-ms", 100, "--retained-slots", 100, schedule=[1]) as net,
    ):
        net.start_all()
        net.ready(net.nodes)
        last = net.slot() + 30
        net.give(net.epoch(last + 1, dict.fromkeys(net.nodes, 1)), net.nodes)
        net.wait_for_slot(last)
        root = net.publish(1, last, os.urandom(100_000))["root"]
        net.wait_for_slot(last + (120 if has_trigger else 45))
        for peer in PEERS:
            net.send(peer, signal.SIGSTOP)
        answer = pool.submit(net.call, 0, f"/v1/blocks/{root}/certificate?threshold=two_thirds")
        time.sleep(0.1)
        net.send(0, signal.SIGSTOP)
        for peer in PEERS:
            net.send(peer, signal.SIGCONT)
        time.sleep(2.2)
        net.send(0, signal.SIGCONT)
        print("the client gets:", word(*answer.result()))
        time.sleep(1)
        code = net.process[0].poll()
        if code is not None:
            print(f"node 0 has ended with {code}:", *net.log(0).splitlines()[-3:], sep="\n  ")
        return code is None


conclude(trial)
