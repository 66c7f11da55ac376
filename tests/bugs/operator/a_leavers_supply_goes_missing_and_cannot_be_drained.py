"""A validator that left 90 slots ago confirms a supply, for a retention of 100 slots. Twenty slots
later no validator admits it. The others call the block missing, and a drain cannot hand it over.
The control supplies at a validator that stays."""

import os

from operators import Network, conclude


def trial(has_trigger):
    with Network(5, "--schedule", 0, "--slot-ms", 500, "--retained-slots", 100) as net:
        net.start_all()
        leaves, holder, block = net.slot() + 10, 4 if has_trigger else 3, os.urandom(100_000)
        net.change_roster("--remove", net.keys[4], "--at-slot", leaves)
        net.await_slot(leaves + 90)
        status, answer = net.call(holder, "/v1/blocks", block)
        if status != 200:
            print("the supply is refused:", answer)
            assert status and has_trigger
            return True
        supplied = net.slot()
        net.await_slot(supplied + 20)
        got = net.get(0, answer["root"], 13_000)
        print(
            f"{net.slot() - supplied} slots after the supply, a validator's get of 13 s gives",
            "the block" if got == block else got,
        )
        code, said = net.swell(holder, "drain", "--timeout", 13)
        print(
            f"{net.slot() - supplied} slots after it, swell drain exits with {code}, and the holder"
            f" lists {net.custody(holder, answer['root'])} chunks"
        )
        assert net.slot() - supplied < 100
        return got == block


conclude(trial)
