"""A node runs under a limit on threads (`ulimit -u`, `TasksMax=`, a container's `pids.max`), and
has all that it has needed so far. It publishes and receives small blocks. Its first large publish
may be refused, but must not end the process.

Control: no limit. Needs setpriv and prlimit."""

import os
import re
import resource
import subprocess
import time

from field import Network, conclude

USER = 50_000 + os.getpid() % 10_000


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 1000, "--schedule", "0,1") as net:
        # The limit does not bind root. The capability only lets this user reach the files.
        as_user = [
            "setpriv",
            f"--reuid={USER}",
            f"--regid={USER}",
            "--clear-groups",
            "--inh-caps=+dac_override",
            "--ambient-caps=+dac_override",
        ]
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        assert net.start(0, prefix=as_user)
        net.start_all()
        node = net.process[0]
        for slot in (1, 2):
            net.advance(slot), net.publish(slot % 2, slot, os.urandom(100_000))
        if has_trigger:
            threads = re.search(r"Threads:\s*(\d+)", open(f"/proc/{node.pid}/status").read())[1]
            subprocess.run(
                [*as_user, "prlimit", "--pid", str(node.pid), f"--nproc={threads}:"], check=True
            )
        for slot, size in ((3, 1_000_000), (4, 100_000)):
            net.advance(slot)
            block = os.urandom(size)
            assert net.get(0, net.publish(slot % 2, slot, block), 12_000) == block
        net.advance(6)
        print(
            "a publish of 16 MB:",
            net.call(0, "/v1/slots/6/block", os.urandom(16_000_000), seconds=15)[0],
        )
        time.sleep(1)
        if node.poll() is not None:
            print(
                f"the node ended with {node.returncode}:",
                *re.findall(r"panicked.*\n(.*)", net.log(0)),
            )
        return node.poll() is None


conclude(trial)
