"""Under the earlier release a chain that tells its slots reaches slot 7 with no block. All nodes
are stopped cleanly and upgraded. None becomes ready, and none signs slot 7 or 8. A chain that
waits for that before it goes on has halted.

Promise: B12, and the manual's upgrade, which waits for each node to be ready.
Cause: `Witness::infer_role` (signing/src/witness.rs) takes each disk for a spare's, so that no
witness vouches for the slots up to the leeway. `revise_role` used to undo that.

In the control slot 1 has a block. $SWELL_OLD may be 02005d91 or 2e02cc78.
"""

import os
import re
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "procedures"))
from network import SWELL_OLD, Network, conclude, until  # noqa: E402


def trial(has_trigger):
    assert (old := SWELL_OLD), "set SWELL_OLD"
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 1000)
    with Network(4, *flags, has_bls=False) as net:
        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.start_all(program=old)
        if not has_trigger:
            net.reach(1)
            net.publish(0, 1, os.urandom(2000))
            time.sleep(net.slot_s)
        net.reach(7)
        for step in (net.stop, net.start):
            for node in net.validators:
                step(node)
        net.reach(7)
        is_ready = until(lambda: all(map(net.is_ready, net.validators)), 25)
        print("node 0 says", net.call(0, "/readyz"))
        for slot in range(7, 14):
            net.reach(slot)
            status, answer = net.call(0, f"/v1/slots/{slot}/block", b"block")
            print(f"a publish in slot {slot} gives {status}", answer.get("error", ""))
            if status == 200:
                return is_ready and slot == 7
        return False


conclude(trial)
