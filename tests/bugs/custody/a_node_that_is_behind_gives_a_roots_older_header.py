"""The same bytes are certified in slot 4, and again in slot 39 while node 3 is down. There is only
one validator set.

Node 3 restarts, and its chain is still in slot 5. It knows that it is behind: it is not ready, and
says 503 for the header of any other root. For this root it answers 200, with the header of slot 4.
With --control its chain has caught up, and it is ready, before it is asked."""

import os
import time

from nodes import Network, conclude, until


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "0,1,2") as net:
        net.start_all()
        block = os.urandom(50_000)
        net.advance(4)
        root = net.publish(1, 4, block)
        until(lambda: net.custody(3, root), 10, "node 3 lacks the block")
        net.kill(3)
        for slot in range(5, 42):
            net.advance(slot, [0, 1, 2])
            other = net.publish(slot % 3, slot, block if slot == 39 else os.urandom(1000))
        assert net.call(0, f"/v1/blocks/{root}/header")[1]["slot"] == 39
        net.start(3)
        net.advance(5 if has_trigger else 41, [3])
        if has_trigger:
            until(
                lambda: "behind" in str(net.call(3, "/readyz")[1]),
                20,
                "node 3 does not find that it is behind",
            )
        else:
            net.ready([3])
        kept = True
        for _ in range(3):
            status, answer = net.call(3, f"/v1/blocks/{root}/header")
            print(
                f"/readyz {net.call(3, '/readyz')[0]}; another missed root's header:"
                f" {net.call(3, f'/v1/blocks/{other}/header')[0]}; this root's: {status}, slot"
                f" {answer.get('slot')}"
            )
            kept &= status in (429, 503) or (status == 200 and answer["slot"] == 39)
            time.sleep(2)
        return kept


conclude(trial)
