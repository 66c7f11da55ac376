"""Runs `swell testnet` while node 0 is stopped again and again, as by a busy hypervisor.

stall.py SCENARIO STOPPED_MS RUNNING_MS [ARGUMENTS OF THE TESTNET]. The program is $SWELL.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def first_node(pid):
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError, IndexError):
            for child in children.read_text().split():
                if Path(f"/proc/{child}/cmdline").read_text().split("\0")[3] == "0":
                    return int(child)
    return None


scenario, stopped_ms, running_ms, *rest = sys.argv[1:]
folder = Path(tempfile.mkdtemp(prefix="stall-"))
with open(folder / "output.txt", "w") as output:
    command = [os.environ["SWELL"], "testnet", scenario, "--out", folder / "out", *rest]
    net = subprocess.Popen(command, stdout=output, stderr=output)
node = None
while net.poll() is None:
    time.sleep(int(running_ms) / 1000)
    if not node and "Warming up" in (folder / "output.txt").read_text():
        node = first_node(net.pid)
    if node and int(stopped_ms):
        with contextlib.suppress(ProcessLookupError):
            os.kill(node, signal.SIGSTOP)
            time.sleep(int(stopped_ms) / 1000)
            os.kill(node, signal.SIGCONT)
said = (folder / "output.txt").read_text()
print("==", os.environ["SWELL"], *sys.argv[1:], folder)
print("last:", *re.findall(r"last (\S+)", said))
print(*re.findall(r"(?m)^.*(?:Links:|proposer upload|BROKEN|error).*$", said), sep="\n")
