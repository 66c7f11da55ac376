"""Among 60 validators, 18 are down. One has every third turn of a second, so its upload is always
capped. It is cut off for 16 s. Half a minute after the cut it is not ready in most runs, and
often still lacks many links.

Promise: once faults end, every validator is ready (P101).

Likely cause: a capped node has two dials under way at most, and dead peers hold them
(`Links::dial_room`, live/src/links/mod.rs). Readiness needs the lists of 40 of the 41 live peers.

With --control it publishes nothing."""

import importlib
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "large"))
crowd = importlib.import_module("crowd")

UP, CUT, PATIENCE_SLOTS = range(42), range(6, 22), 30


def trial(has_trigger):
    with crowd.Network(60, "--slot-ms", 1000, schedule=[0, 1, 2]) as net:
        net.start(*UP)
        net.ready(UP)
        first = net.slot() + 1
        for nth in range(CUT.stop + PATIENCE_SLOTS):
            slot = net.wait_for_slot(first + nth)
            if nth == CUT.start:
                crowd.split([0])
            elif nth == CUT.stop:
                crowd.heal()
            if has_trigger and slot % 3 == 0:
                net.call(0, f"/v1/slots/{slot}/block", os.urandom(20_000), seconds=0.5)
            if nth > CUT.stop and net.is_ready(0):
                crowd.say("ready", nth - CUT.stop, "s after the cut")
                return True
        time.sleep(1)
        crowd.say(len(net.status(0)["peers"]), "links of 41:", net.call(0, "/readyz"))
        return net.is_ready(0)


crowd.conclude(trial)
