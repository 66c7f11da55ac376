"""A chain that tells its slots began with validator 0 alone, and has four validators from slot 10
on. Both sets are in the roster file.

In slot 11 validator 0 comes back with an empty disk. Its chain comes back from a backup, in slot 9,
and builds that block again. The node has the later set, and all three peers are up and know its
signature of slot 9. They take one second to be reached. It does not wait for them, and signs slot 9
again.

With --control an earlier set, of slot 0 only, has a second validator. All else is the same."""

import os
import threading
import time

from nodes import Network, conclude, cut, heal, until


def trial(has_trigger):
    with Network(
        4,
        "--told-slots",
        members={0: 1} if has_trigger else {0: 1, 1: 1},
        last_slot=9 if has_trigger else 0,
    ) as net:
        if not has_trigger:
            net.add_to_roster(net.epoch(1, {0: 1}, last_slot=9))
        net.add_to_roster(net.epoch(10, dict.fromkeys(net.nodes, 1), schedule=[1]))
        net.start_all()
        net.advance(9)
        net.ready([0])
        block = os.urandom(100_000)
        first, said = net.offer(0, 9, block)
        assert first, said
        for slot in (10, 11):
            net.advance(slot)
            net.ready(net.nodes)
            net.publish(1, slot, os.urandom(100_000))
        for node in (1, 2, 3):
            assert net.get(node, first, 12_000) == block
            until(
                lambda: net.call(node, f"/v1/blocks/{first}/header")[0] == 200,
                10,
                "a peer has not seen the header",
            )
        net.kill(0)
        net.wipe(0)
        cut([0])
        net.start(0)
        timer = threading.Timer(1, heal)
        timer.start()
        net.advance(9, [0])
        print("ready:", net.is_ready(0))
        began = time.monotonic()
        second, said = net.offer(0, 9, os.urandom(100_000))
        print(
            f"slot 9 has {first}; other bytes, after {time.monotonic() - began:.2f} s: {said}"
            f" {second}"
        )
        timer.join()
        if second:
            time.sleep(8)
            print(
                "validator 1 lists:",
                [
                    (it["root"][:8], "equivocated" * it["equivocated"])
                    for it in net.call(1, "/v1/slots/9/blocks")[1].get("blocks", [])
                ],
            )
        return second is None


conclude(trial)
