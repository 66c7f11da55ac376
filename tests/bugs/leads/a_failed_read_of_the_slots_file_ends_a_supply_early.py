"""A sole validator has reached slot 300. At a restart its file `slots` does not read for a second.
Its chain replays from slot 150, and supplies a block. The pin counts from slot 150, and not from
300. So the block is deleted by slot 310, though it is owed until 400.

With --control the file reads."""

import os
import signal
import time

from rig import READS, Network, conclude


def trial(has_trigger):
    with Network(1, "--told-slots", "--slot-ms", 100, "--retained-slots", 100) as net:
        net.trouble(0)
        assert net.start(0)
        for slot in range(1, 301):
            net.advance(slot)
            if slot % 10 == 0:
                net.publish(0, slot, os.urandom(2000), "")
        time.sleep(2)
        net.kill(0, signal.SIGTERM)
        net.trouble(0, READS if has_trigger else 0, "slots")
        is_up = net.start(0)
        time.sleep(1)
        net.trouble(0)
        assert is_up or net.start(0)
        time.sleep(3)
        net.advance(150)
        block = os.urandom(50_000)
        status, answer = net.call(0, "/v1/blocks", block)
        if status != 200:
            assert has_trigger, answer
            return True
        time.sleep(2)
        print(
            "/custody names slot",
            net.call(0, f"/v1/blocks/{answer['root']}/custody")[1].get("slot"),
        )
        for slot in range(151, 301):
            net.advance(slot)
            time.sleep(0.01)
        for slot in range(301, 311):
            net.advance(slot)
            net.publish(0, slot, os.urandom(2000), "")
            time.sleep(3)
        got = net.get(0, answer["root"])
        print("in slot 310 a get gives", "the block" if got == block else got)
        return got not in ("missing", "expired")


conclude(trial)
