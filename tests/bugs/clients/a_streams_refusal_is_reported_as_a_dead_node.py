"""The node refuses a stream, and its builder goes on writing for 13 s. In the control it writes for
3 s more.

The refusal is 409 `wrong_time`: the chain has moved on by four slots. The node is ready throughout.
"""

import contextlib
import subprocess
import time

from doors import Refused, Swell
from nodes import PORT, SWELL, Network, conclude


def trial(has_trigger):
    with Network(3, "--told-slots", "--schedule", "0") as net:
        net.start_all()

        def parts(slot):
            for number in range(2 + 2 * (13 if has_trigger else 3)):
                yield b"a transaction" * 100
                time.sleep(0.5)
                if number == 1:
                    net.advance(slot + 4)

        net.advance(1)
        command = [
            SWELL,
            "publish",
            "--stream",
            "--slot",
            "1",
            "--config",
            f"{net.homes[0]}/config.toml",
        ]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0
        ) as publish:
            with contextlib.suppress(BrokenPipeError):
                for part in parts(1):
                    publish.stdin.write(part)
            said = publish.communicate(timeout=40)[1].decode().strip()
        print("swell publish --stream:", said)
        net.advance(10)
        try:
            raised = Swell(f"127.0.0.1:{PORT}", f"{net.homes[0]}/token").stream(10, parts(10))
        except Exception as error:
            raised = error
        print("Python's stream:", repr(raised))
        net.ready([0])
        return isinstance(raised, Refused) and "no validator answers" not in said


conclude(trial)
