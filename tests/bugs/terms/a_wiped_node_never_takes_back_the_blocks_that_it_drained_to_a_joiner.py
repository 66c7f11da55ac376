"""A certified block is lost within its ten minutes, when one disk with a quarter of the stake dies.

The chain outruns its slot duration. Validator 0 has 3/4 of the stake, and a joiner has the rest.
The joiner restarts once the old set's slots are over 104 old. Validator 0 then replaces its disk by
the manual, and becomes ready with no chunk of the old set's block. The joiner has the only copy.

Promise: P103, P29 and B14. Both ready nodes also call the block's header missing.
Cause: `judge` (custody/src/keeper/judging.rs) drops an expired slot's header if it `is_for_others`.
So the joiner takes the block over as `Claim::Adopted`, with no header. Such a claim is in no list
of blocks, and its record is under the joiner's key, so the emptied node never hears of it.

In the control the joiner does not restart.
"""

import os
import threading
import time

from rigs import network


class Chain(threading.Thread):
    """Tells a slot every 100 ms, and has validator 0 publish in every fourth."""

    def __init__(self, net, slot):
        super().__init__(daemon=True)
        self.net, self.slot, self.ended = net, slot, threading.Event()

    def run(self):
        while not self.ended.wait(0.1):
            self.slot += 1
            for node in list(self.net.process):
                self.net.call(node, f"/v1/slots/{self.slot}", b"", 1)
            if self.slot % 4 == 0:
                self.net.call(0, f"/v1/slots/{self.slot}/block", os.urandom(100), 1)

    def wait_for(self, slot):
        network.until(lambda: self.slot >= slot, 100, "the chain is too slow")


def drain_and_wipe(net, node):
    code, said = net.swell(node, "drain", "--timeout", 60)
    assert code == 0, said
    net.stop(node)
    net.wipe(node)


def trial(has_trigger):
    with network.Network(2, "--told-slots", "--schedule", 0, stakes=[3, 3]) as net:
        net.start_all()
        net.reach(1)
        block, began = os.urandom(3000), time.monotonic()
        root = net.publish(0, 1, block)
        joiner = net.join()
        net.change_roster("--add", net.entry(joiner), "--remove", net.keys[1], "--at-slot", 20)
        net.start(joiner)
        chain = Chain(net, 1)
        chain.start()
        chain.wait_for(23)
        net.ready(joiner)
        drain_and_wipe(net, 1)

        chain.wait_for(140)
        if has_trigger:
            net.stop(joiner)
            net.start(joiner)
        net.ready(0, joiner)
        drain_and_wipe(net, 0)
        net.start(0)
        net.ready(0, joiner)
        time.sleep(10)
        print("validator 0 is ready. Chunks:", net.custody(0, root), "header:", net.header(0, root))

        net.kill(joiner)
        net.wipe(joiner)
        net.start(joiner)
        net.ready(0, joiner, seconds=100)
        got = net.get(0, root, 13_000)
        chain.ended.set()
        chain.join()
        print(f"{time.monotonic() - began:.0f} s after its certificate:", got == block or got)
        return got == block


network.conclude(trial)
