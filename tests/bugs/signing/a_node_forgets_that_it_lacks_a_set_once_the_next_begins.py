"""Node 3 is restarting when the chain announces the set of slot 10, and misses it. All its peers
name that set, and it is outvoted.

It is given the set of slot 20 like everybody else. Once that begins, it forgets what it has heard,
and is ready. It then judges the retained slots 10 to 19 by the set of slot 0: a true certificate is
forged, and its block has no header.

With --control it is given the set of slot 10 after its restart."""

import os
import signal
import time

from nodes import Network, conclude, happens, word


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(9)
        net.ready(net.nodes)
        missed = net.epoch(10, dict.fromkeys(net.nodes, 1), schedule=[1])
        net.kill(3, signal.SIGTERM)
        net.give(missed, range(3))
        net.start(3)
        if not has_trigger:
            net.give(missed, [3])
        net.advance(10)
        published = net.publish(1, 10, os.urandom(100_000))

        def look():
            verdict = word(*net.call(3, "/v1/certificates/verify", published["certificate"]))
            header = word(*net.call(3, f"/v1/blocks/{published['root']}/header"))
            print(
                f"node 3: ready {net.is_ready(3)}, outvoted"
                f" {net.status(3)['peer_rosters']['outvoted']}, verify: {verdict}, /header:"
                f" {header}"
            )
            return "422" not in verdict and "404" not in header

        time.sleep(4)
        look()
        net.give(net.epoch(20, dict.fromkeys(net.nodes, 1), schedule=[2]), net.nodes)
        for slot in range(11, 21):
            net.advance(slot)
            time.sleep(0.2)
        happens(lambda: net.is_ready(3), 15)
        time.sleep(2)
        return look()


conclude(trial)
