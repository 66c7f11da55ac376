"""Four validators on a chain with heights and rounds. Each has a hot spare. The network is out for
4 s, and no process ends.

The chain then tries round after round, at both processes of each proposer, and none signs again.
Each witness thinks that its spare may have replaced it, and so does not count until six heights
have passed. No height passes without a block. That doubt is on disk, so restarting the active
processes does not help.

With --control there is no outage."""

import os
import signal
import time

from pairs import Network, conclude, cut, heal, start_spare

ROUNDS = 1000


def try_rounds(net, slots, processes):
    """True once a round has a block. `processes` lists those of each validator."""
    everybody = sum(processes, [])
    for slot in slots:
        net.advance(slot, everybody, proposer=slot % 4)
        said = [net.offer(it, slot, os.urandom(20_000))[1] for it in processes[slot % 4]]
        print(f"slot {slot}: {said}; ready: {[it for it in everybody if net.is_ready(it)]}")
        if "200" in said:
            return True
        time.sleep(1)
    return False


def trial(has_trigger):
    with Network(4, "--rounds-per-height", ROUNDS) as net:
        net.start_all()
        for height in range(1, 5):
            net.advance(height * ROUNDS, proposer=height % 4)
            net.ready(net.nodes)
            net.publish(height % 4, height * ROUNDS, os.urandom(20_000))
        pairs = [[node, start_spare(net, node, 4 * ROUNDS)] for node in net.nodes]
        time.sleep(5)
        if has_trigger:
            cut(sum(pairs, []))
        time.sleep(4)
        heal()
        time.sleep(10)
        first = 5 * ROUNDS
        if try_rounds(net, range(first, first + 12), pairs):
            return True
        print("the spares are stopped, and the validators restarted")
        for node in reversed(net.process):
            net.kill(node, signal.SIGTERM)
        net.start_all()
        try_rounds(net, range(first + 12, first + 18), [[node] for node in net.nodes])
        return False


conclude(trial)
