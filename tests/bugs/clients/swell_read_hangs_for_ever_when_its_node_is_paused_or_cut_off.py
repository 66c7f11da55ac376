"""`swell read --timeout-ms 3000` has begun, and then its node is paused, or the link to its TLS
port is cut.

The other commands give up 30 s after their timeout. This one gets 75 s. The control has neither
fault."""

import signal
import subprocess
import time

from doors import TLS_PORT, tls_flags
from nodes import SWELL, Network, conclude


def trial(has_trigger):
    with Network(3, "--told-slots", "--schedule", "0") as net:
        assert net.start(0) and net.start(1) and net.start(2, *tls_flags(net.folder))
        net.ready(net.nodes)
        net.advance(1)
        targets = {
            "paused": ["--config", f"{net.homes[1]}/config.toml"],
            "cut off": [
                "--api",
                f"https://127.0.0.1:{TLS_PORT}",
                "--ca-file",
                f"{net.folder}/tls.crt",
                "--token-file",
                f"{net.homes[2]}/token",
            ],
        }
        running = {
            (words[0], fault): subprocess.Popen(
                [SWELL, *words, "--timeout-ms", "3000", *target],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )
            for fault, target in targets.items()
            for words in (["read", "1"], ["get", "1" * 64])
        }
        began = time.monotonic()
        try:
            time.sleep(1.5)
            assert all(command.poll() is None for command in running.values())
            if has_trigger:
                net.process[1].send_signal(signal.SIGSTOP)
                rules = (
                    "table inet cut { chain in { type filter hook input priority 0; tcp dport"
                    f" {TLS_PORT} drop; tcp sport {TLS_PORT} drop; }}; }}"
                )
                subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
            while running and time.monotonic() < began + 75:
                for (name, fault), command in list(running.items()):
                    if command.poll() is not None:
                        print(
                            f"swell {name} ({fault}) exits with {command.returncode} after"
                            f" {time.monotonic() - began:.0f} s: {command.stderr.read().strip()}"
                        )
                        del running[name, fault]
                if has_trigger:
                    net.process[1].send_signal(signal.SIGSTOP)
                time.sleep(0.1)
            for name, fault in running:
                print(f"swell {name} ({fault}) still waits after 75 s")
            return not running
        finally:
            for command in running.values():
                command.kill()
                command.wait()


conclude(trial)
