"""Validator 1 has a hot spare. It confirms a block, and is stopped and started again with its disk.
The spare takes over meanwhile.

The first process is then up, reachable and on standby, and still lists its chunks. It gives them to
nobody, not even to its spare. Every validator says *missing*.

By default the block is supplied, and the restart is the only fault. With --certified it is
published: validator 1 has half of the stake and signs the certificate while two others are down,
and then the proposer dies, as it may.

With --control there is no spare."""

import os
import signal
import sys
import time

from nodes import Network, conclude, happens, until

IS_CERTIFIED = "--certified" in sys.argv


def trial(has_trigger):
    with Network(4, members={0: 1, 1: 3 if IS_CERTIFIED else 1, 2: 1, 3: 1}, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        if has_trigger:
            spare = net.add_spare(1)
            net.start(spare)
            until(lambda: net.stands_by(spare), 20, "the spare does not stand by")
        time.sleep(8)
        block = os.urandom(300_000)
        if IS_CERTIFIED:
            net.kill(2), net.kill(3)
            root = net.publish(0, net.slot(), block)["root"]
            net.kill(0)
        else:
            status, answer = net.call(1, "/v1/blocks", block)
            assert status == 200, answer
            root = answer["root"]
        net.kill(1, signal.SIGTERM)
        time.sleep(12 if IS_CERTIFIED else 5)
        if IS_CERTIFIED:
            net.start_all([2, 3])
            time.sleep(15)
        net.start(1)
        happens(lambda: net.stands_by(1) or net.is_ready(1), 20)
        net.ready([2, 3])
        print(
            "the first process: standby",
            net.stands_by(1),
            "- it lists",
            len(net.call(1, f"/v1/blocks/{root}/custody")[1]["chunks"]),
            "chunks",
        )
        answers = []
        for _ in range(3):
            answers.append(net.get(2, root, 12_000))
            print(
                "a get of 12 s at validator 2:",
                "the block" if answers[-1] == block else answers[-1],
            )
            if answers[-1] == block:
                return True
        if has_trigger:
            print(
                "the spare: ready", net.is_ready(spare), "- a get:", str(net.get(spare, root))[:20]
            )
        return "404 missing" not in answers


conclude(trial)
