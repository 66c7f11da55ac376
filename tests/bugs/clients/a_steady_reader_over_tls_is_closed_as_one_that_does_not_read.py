"""A client reads a block of 16 MB at 80 kB a second for 30 s, ten times a second, and then at full
speed.

The trial reads over TLS, and the control on loopback."""

import http.client
import os
import ssl
import time

from doors import TLS_PORT, tls_flags
from nodes import PORT, Network, conclude


def trial(has_trigger):
    with Network(2, "--told-slots", "--schedule", "0") as net:
        assert net.start(0, *tls_flags(net.folder)) and net.start(1)
        net.ready(net.nodes)
        net.advance(1)
        block = os.urandom(16_000_000)
        root = net.publish(0, 1, block)
        trust = ssl.create_default_context(cafile=f"{net.folder}/tls.crt")
        connection = (
            http.client.HTTPSConnection("127.0.0.1", TLS_PORT, timeout=30, context=trust)
            if has_trigger
            else http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)
        )
        connection.request(
            "GET",
            f"/v1/blocks/{root}",
            headers={"Authorization": "Bearer " + open(f"{net.homes[0]}/token").read().strip()},
        )
        answer, got = connection.getresponse(), b""
        assert answer.status == 200
        try:
            for _ in range(300):
                got += answer.read(8000)
                time.sleep(0.1)
            got += answer.read()
        except (OSError, http.client.HTTPException) as error:
            print(repr(error))
        print(
            "shed:",
            {
                why: count
                for why, count in net.call(0, "/v1/status")[1]["counters"]["shed"].items()
                if count
            },
        )
        return got == block


conclude(trial)
