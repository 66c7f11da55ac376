"""Validator 1 has a hot spare. The spare alone is cut off for five seconds, while the active
process runs on.

The spare leaves standby after 3 s, and answers a supply with 200. When the cut heals it stands by
again, and serves nothing. No keeper has the record, and every validator says *missing*.

With --control there is no cut."""

import os
import threading
import time

from nodes import Network, conclude, cut, heal, until, word


def trial(has_trigger):
    with Network(4) as net:
        net.start_all()
        net.ready(net.nodes)
        spare = net.add_spare(1)
        net.start(spare)
        until(lambda: net.stands_by(spare), 20, "the spare does not stand by")
        if has_trigger:
            cut([spare])
        timer = threading.Timer(5, heal)
        timer.start()
        time.sleep(4)
        block = os.urandom(300_000)
        status, answer = net.call(spare, "/v1/blocks", block)
        print(
            "a supply at the spare:",
            word(status, answer),
            "- on standby as it answers:",
            net.stands_by(spare),
            "- the active is ready:",
            net.is_ready(1),
        )
        timer.join()
        if status != 200:
            return True
        answers = [net.get(node, answer["root"], 12_000) for node in (1, 2)]
        print(
            "gets of 12 s at the active process and at validator 2:",
            ["the block" if it == block else it for it in answers],
        )
        return "404 missing" not in answers


conclude(trial)
