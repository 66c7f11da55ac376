"""A chain asks its sentry for 48 blocks of 2 MB at once, over TLS on 10 Mbps, and keeps asking.

Promise: only "a transfer that has moved under 32 kB in 2 s is closed" (docs/operating.md).

The memory for answers holds 32, so each moves about 70 kB in 2 s, and the link carries all in 82 s.
They have 160 s. The control asks for 30 at a time.

Likely cause: progress is counted by writes, and under `TCP_NOTSENT_LOWAT` of 128 kB those of a
steady transfer are over 2 s apart. Each new request then closes one that was moving.

It needs root, and a network namespace of its own.
"""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from tools import PORT, Cluster, Refused, Swell, conclude

BLOCKS, SECONDS, TLS_PORT = 48, 160, PORT + 500
SETUP = [
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 9 -subj /CN=swell"
    " -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt",
    "ip link set lo mtu 1500",
    "tc qdisc add dev lo root handle 1: htb",
    "tc class add dev lo parent 1: classid 1:1 htb rate 10mbit",
    "tc qdisc add dev lo parent 1:1 bfifo limit 250000",
    f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {TLS_PORT} 0xffff flowid 1:1",
]


def trial(has_trigger):
    with Cluster(2, "--told-slots", "--schedule", 0, "--max-block-bytes", 8_000_000) as net:
        for command in SETUP:
            subprocess.run(command.split(), cwd=net.folder, check=True, capture_output=True)
        certificate, address = net.folder / "tls.crt", f"127.0.0.1:{TLS_PORT}"
        files = ["--tls-cert-file", certificate, "--tls-key-file", net.folder / "tls.key"]
        net.start(0, "--api-tls", address, *files)
        net.start(1)
        net.ready(0, 1)
        roots = []
        for slot in range(1, BLOCKS + 1):
            net.advance(slot)
            roots.append(net.publish(0, slot, os.urandom(2_000_000)))
        node = Swell(f"https://{address}", net.homes[0] / "token", ca_file=certificate)
        end = time.monotonic() + SECONDS

        def get(root):
            while time.monotonic() < end:
                with contextlib.suppress(Refused, OSError, HTTPException):
                    return bool(node.get(root)) and time.monotonic() < end
            return False

        with ThreadPoolExecutor(BLOCKS if has_trigger else 30) as pool:
            count = sum(pool.map(get, roots))
        sent = subprocess.check_output("tc -s class show dev lo".split(), text=True)
        print(f"{count} of {BLOCKS} came; the link carried", sent.split("Sent")[1].split()[0])
        return count == BLOCKS


conclude(trial)
