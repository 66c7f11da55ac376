"""Sixteen validators, with slots by the clock. Six are killed, a block is published and certified,
and the six start again.

All sixteen are then up and ready, but nobody ever gets that block's certificate for two thirds. The
six have fetched only their lanes, and a request for a share does not make them fetch the rest. With
`--control` nobody is killed."""

import os
import time

from dag import Network, conclude, word

AWAY = range(10, 16)


def trial(has_trigger):
    with Network(16, "--proposers-per-slot", "all", "--slot-ms", 1000) as network:
        network.start_all()

        def slot():
            return int(time.time() - network.genesis)

        time.sleep(3)
        network.publish(0, slot(), os.urandom(2000))
        if has_trigger:
            network.each(network.kill, AWAY)
        time.sleep(1)
        root = network.publish(0, slot(), os.urandom(200_000))
        time.sleep(5)
        if has_trigger:
            network.each(network.start, AWAY)
        network.ready(network.nodes)
        answers = network.each(
            lambda node: network.certificate(node, root, threshold="two_thirds", timeout_ms=40_000),
            [0, 1, 15],
        )
        print(
            "ready:",
            sum(network.each(network.is_ready)),
            "of 16. Chunks in custody:",
            network.each(lambda node: network.custody(node, root)),
        )
        print(
            "the certificate at the proposer, at another validator, and at one that was down:",
            list(map(word, answers)),
        )
        return all(status == 200 for status, _ in answers)


conclude(trial)
