"""A secret manager writes the key, or the token, once into a named pipe of mode 600, so that it is
never on a disk. The node may refuse that. If it takes the secret, it must start, and its API must
still answer after a SIGHUP.

Control: ordinary files."""

import os
import signal
import subprocess
import threading
import time

from field import SWELL, Network, conclude


def trial(has_trigger):
    kept = True
    for secret in ("key", "token"):
        with Network(1) as net:
            path, text = f"{net.folder}/secret", open(f"{net.homes[0]}/{secret}").read()

            def give():
                with open(path, "w") as file:
                    file.write(text)

            if has_trigger:
                os.mkfifo(path, 0o600)
                threading.Thread(target=give, daemon=True).start()
            else:
                give(), os.chmod(path, 0o600)
            with open(f"{net.homes[0]}/log", "w") as log:
                node = net.process[0] = subprocess.Popen(
                    [
                        SWELL,
                        "run",
                        "--config",
                        f"{net.homes[0]}/config.toml",
                        f"--{secret}-file",
                        path,
                    ],
                    stderr=log,
                )
            time.sleep(3)
            if node.poll() == 1:
                print(f"{secret}: refused:", net.log(0))
                continue
            before = after = net.call(0, "/healthz", seconds=15)[0]
            if before:
                node.send_signal(signal.SIGHUP), time.sleep(1)
                after = net.call(0, "/healthz", seconds=15)[0]
            print(
                f"{secret}: /healthz gives {before} after the start and {after} at the end; the log"
                f" has {len(net.log(0).splitlines())} lines"
            )
            kept &= after == 200
    return kept


conclude(trial)
