"""`swell publish --stream` is killed, which abandons its slot. The operator then runs `swell
publish FILE`.

That should wait for the next turn. The clock gives slots of 6 s. In the control the stream is
finished instead."""

import os
import subprocess
import time

from doors import cli
from nodes import SWELL, Network, conclude


def trial(has_trigger):
    with Network(3, "--schedule", "0") as net:
        net.start_all()
        time.sleep(6.1 - (time.time() - net.genesis) % 6)
        command = [SWELL, "publish", "--stream", "--config", f"{net.homes[0]}/config.toml"]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0
        ) as stream:
            stream.stdin.write(os.urandom(1000))
            time.sleep(1)
            if has_trigger:
                stream.kill()
                stream.wait()
        time.sleep(0.5)
        status = net.call(0, "/v1/status")[1]
        print(f"in slot {status['slot']}, next_turn is {status['next_turn']}")
        with open(f"{net.folder}/block", "wb") as block:
            block.write(os.urandom(1000))
        done = cli(net, 0, "publish", f"{net.folder}/block")
        print(f"swell publish exits with {done.returncode}: {done.stderr.decode().strip()}")
        return done.returncode == 0


conclude(trial)
