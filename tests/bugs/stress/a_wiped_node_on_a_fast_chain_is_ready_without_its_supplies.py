"""A chain that outruns its slot duration, and supplies each block before it votes, fills the room
for pins that are taken back on trust.

Blocks are full, so they are small here only because `max_block_bytes` is. Every 200 slots the chain
also supplies another block at validators 0 and 1. Validator 0 then gets an empty disk. The control
leaves out the supplies of the live blocks."""

import os
import time

from dag import Network, conclude, waits_for

SLOTS, SIZE = 2800, 2000


def trial(has_trigger):
    with Network(3, "--told-slots", "--max-block-bytes", SIZE, "--schedule", "0") as net:
        net.start_all()
        began, supplied = time.monotonic(), {}
        for slot in range(1, SLOTS):
            net.each(lambda node: net.tell(node, slot))
            block = os.urandom(SIZE)
            net.publish(0, slot, block)
            if has_trigger:
                assert net.insist(0, "/v1/blocks", block)[0] == 200
            if slot % 200 == 0:
                block = os.urandom(SIZE)
                for node in 0, 1:
                    status, answer = net.insist(node, "/v1/blocks", block)
                    assert status == 200, answer
                supplied[slot] = answer["root"]
        time.sleep(3)
        net.ready(net.nodes)
        print(f"{SLOTS} slots took {time.monotonic() - began:.0f} s")
        net.kill(0)
        net.wipe(0)
        net.start(0)
        net.tell(0, SLOTS - 1)
        if not waits_for(lambda: net.is_ready(0), 150):
            print("it does not say that it is ready")
            return True

        def lacking():
            return [slot for slot, root in supplied.items() if net.custody(0, root) == 0]

        print("ready, and without the supplies of the slots", lacking())
        waits_for(lambda: not lacking(), 20)
        print("then without those of", lacking(), net.call(0, "/v1/status")[1]["custody"])
        assert time.monotonic() - began < 580 and all(
            net.custody(1, root) for root in supplied.values()
        ), "they have expired"
        return not (lacking() and net.is_ready(0))


conclude(trial)
