"""Default settings. Four validators share a source of time, which steps an hour back. A block is
certified, and all confirm it.

The clock is put right. Seconds after they confirmed the block, all four answer `/custody` with 200
and no chunks. With --control the clock is an hour behind from the start, and is put right in the
same way."""

import os
import re
import time

from nodes import Clock, Network, conclude, until


def trial(has_trigger):
    with Network(4, "--schedule", "0") as net:
        genesis, clock = int(time.time()) - 7200, Clock(net.folder)
        roster = re.sub(
            r"genesis_unix_ms = \d+", f"genesis_unix_ms = {genesis}000", open(net.roster).read()
        )
        open(net.roster, "w").write(roster)
        clock.skew(0 if has_trigger else -3600)
        for node in net.nodes:
            net.start(node, env=clock.env)
        net.ready(net.nodes)
        clock.skew(-3600)
        time.sleep(4)
        net.ready(net.nodes)
        status, answer = net.call(
            0,
            f"/v1/slots/{int(time.time() - 3600 - genesis) // 6}/block?wait=dispersed",
            os.urandom(100_000),
        )
        if status in (409, 503):
            print("the block is refused:", answer["error"])
            return True
        assert status == 200, answer

        def lists():
            return [net.custody(node, answer["root"]) for node in net.nodes]

        until(lambda: all(lists()), 10, "not all have confirmed the block")
        print("confirmed:", lists())
        clock.skew(0)
        time.sleep(12)
        later = lists()
        print(
            f"12 s later: {later}; chunk 0 at node 1:"
            f" {net.call(1, '/v1/blocks/' + answer['root'] + '/chunks/0')[0]}"
        )
        return 0 not in later


conclude(trial)
