"""The earlier release opens a directory with the new format's segments, and deletes them.

Writes fail for the first half second of the upgrade. The node then becomes ready, reports no fault,
and confirms a supply. The operator tries the earlier release, which should refuse to start. It
starts, and deletes the supply. $SWELL_OLD names that release.

Promise: U107 and B14.
Cause: `take_steps` (store/src/store/opening.rs) only warns if the new identity is not written, and
never tries again. So new segments lie under the old identity.

In the control every write works.
"""

import os
import re
import signal
import time
from pathlib import Path

from rigs import disks

NEW, OLD = disks.SWELL, os.environ.get("SWELL_OLD")


def start(net, program):
    disks.SWELL = program
    if is_up := net.start(0):
        net.advance(1)
    return is_up


def trial(has_trigger):
    with disks.Network(1, "--told-slots") as net:
        roster = Path(net.roster)
        roster.write_text(re.sub(r"bls = .*\n", "", roster.read_text()))
        net.trouble(0)
        assert start(net, OLD), net.log(0)
        net.supply(0, os.urandom(5000))
        net.kill(0, signal.SIGTERM)

        net.trouble(0, disks.WRITES if has_trigger else 0)
        assert start(net, NEW)
        time.sleep(0.5)
        net.trouble(0)
        time.sleep(3)
        net.ready([0])
        block = os.urandom(5000)
        root = net.supply(0, block)
        net.kill(0, signal.SIGTERM)

        if start(net, OLD):
            print("the earlier release has started")
            time.sleep(3)
            net.kill(0, signal.SIGTERM)
        assert start(net, NEW)
        net.ready([0])
        got = net.get(0, root)
        print("the supply:", got == block or got)
        return got == block


disks.conclude(trial)
