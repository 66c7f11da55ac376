"""One of four validators is down, and another's disk hangs in every sync. The other two go on
signing. One of them is then restarted cleanly, on its own disk and port. It signs nothing and is
not ready for as long as that disk hangs. If the syncs fail instead, it signs at once.

Promise: B12, P101 and P107 (a slow disk delays that node's confirmations, and it goes on relaying).
Cause: `Grantor::terms` (signing/src/grants/grantor.rs) grants a key with no twin from memory only
once a write has failed. A write that never ends leaves every new process at `Terms::Unsaved`.

In the control the syncs fail.
"""

import importlib
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

from network import Network, conclude

sys.path.append(str(Path(__file__).resolve().parent.parent / "store"))
disks = importlib.import_module("disks")


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 2) as net:
        shim, knobs = net.folder / "shim.so", net.folder / "knobs"
        compiler = ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-", "-ldl"]
        subprocess.run(compiler, input=disks.SHIM, text=True, check=True)
        knobs.write_bytes(bytes(88))
        net.start(0, prefix=["env", f"LD_PRELOAD={shim}", f"KNOBS={knobs}", f"DATA={net.disk(0)}"])
        for node in (1, 2, 3):
            net.start(node)
        net.ready(*net.validators)
        net.reach(1)
        net.publish(2, 1, os.urandom(2000))
        net.stop(3)
        with open(knobs, "r+b") as file:
            kind = disks.SLOW_SYNCS if has_trigger else disks.SYNCS
            file.write(struct.pack("qqq64s", kind, 100, 1_000_000, b""))
        net.reach(2)
        net.publish(2, 2, os.urandom(2000), query="")
        net.stop(2)
        net.start(2)
        for slot in range(3, 13):
            net.reach(slot)
            time.sleep(1)
            status, answer = net.call(2, f"/v1/slots/{slot}/block", os.urandom(2000))
            print(f"slot {slot}:", status, answer.get("error", ""))
            if status == 200:
                return True
        print(net.call(2, "/readyz"))
        return False


conclude(trial)
