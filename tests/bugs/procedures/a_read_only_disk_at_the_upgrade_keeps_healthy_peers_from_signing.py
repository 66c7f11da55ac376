"""Four validators stop for the upgrade. One does not come back, and another's file system has
turned read-only. The other two are sound, but are never ready and sign nothing, so the chain halts.
With the same two faults and directories of the present format, they sign at once.

Promise: P106 (a failing disk stops that node's confirmations, and it goes on relaying), P101 and
U102. This is C104 by another route.
Cause: the new identity cannot be written, so the store's gate stays shut, and `Store::write_notes`
(store/src/store/notes.rs) returns before it tries the grants. No `GrantNews::Failed` comes, so
`Grantor::terms` never grants from memory, and answers `Terms::Unsaved` for ever.

In the control the first release is the one under test. $SWELL_OLD may be 02005d91 or 2e02cc78.
"""

import os
import re
import subprocess
import time

from network import SWELL, SWELL_OLD, Network, conclude


def signs_after_a_restart(net, first):
    net.start_all(program=first)
    net.reach(1)
    net.publish(2, 1, os.urandom(2000))
    for node in net.validators:
        net.stop(node)
    subprocess.run(["mount", "-o", "remount,ro", net.disk(0)], check=True)
    for node in (0, 1, 2):
        net.start(node)
    for slot in range(2, 12):
        net.reach(slot)
        time.sleep(1)
        status, answer = net.call(2, f"/v1/slots/{slot}/block", os.urandom(2000))
        print(f"slot {slot}:", status, answer.get("error", ""), net.call(2, "/readyz"))
        if status == 200:
            return True
    return False


def trial(has_trigger):
    assert SWELL_OLD, "set SWELL_OLD"
    with Network(4, "--told-slots", "--schedule", 2, has_bls=False) as net:
        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.disk(0).mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "small", net.disk(0)], check=True)
        try:
            return signs_after_a_restart(net, SWELL_OLD if has_trigger else SWELL)
        finally:
            subprocess.run(["umount", "--lazy", net.disk(0)], check=True)


conclude(trial)
