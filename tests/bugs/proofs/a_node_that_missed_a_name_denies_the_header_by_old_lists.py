"""The chain names the proposers, and there is no fault. Validator 3 misses one slot's name, and the
others certify that slot's block. Once the slot is past, validator 3 calls its header missing, or
gives an older header of the same bytes. In the control it is told every name."""

import collections
import os
import time

from nodes import Network, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--told-proposers", "--slot-ms", 1500) as net:
        net.each(net.start)
        net.each(lambda node: net.tell(node, 1, [0]))
        net.ready(net.nodes)
        net.publish(0, 1, b"repeated")
        answers = collections.Counter()
        for slot in range(10, 70, 10):
            time.sleep(1)
            for it in range(slot - 8, slot + 2):
                is_missed = has_trigger and it == slot - 5
                net.each(lambda node: net.tell(node, it, [] if is_missed and node == 3 else [0]))
                if it == slot - 5:
                    root = net.publish(0, it, b"repeated" if slot % 20 else os.urandom(3000))
                time.sleep(0.5)
            status, answer = net.call(3, f"/v1/blocks/{root}/header")
            answers["older" if status == 200 and answer["slot"] != slot - 5 else status] += 1
        print("the answers of /header:", dict(answers))
        return not {404, "older"} & {*answers}


conclude(trial)
