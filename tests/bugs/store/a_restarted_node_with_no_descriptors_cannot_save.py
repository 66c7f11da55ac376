"""A node that runs out of descriptors before its first save since a start refuses every save,
though it has an open segment.

With --control it is not restarted."""

import contextlib
import http.client
import os
import resource
import signal
import time

from disks import PORT, Network, conclude


def trial(has_trigger):
    with Network(1, "--slot-ms", 1000) as net:
        net.start_all()
        net.supply(0, os.urandom(1000))
        if has_trigger:
            net.kill(0, signal.SIGTERM)
            assert net.start(0)
        headers = {"Authorization": "Bearer " + open(f"{net.homes[0]}/token").read().strip()}
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)
        ) as connection:
            connection.request("GET", "/v1/status", headers=headers)
            connection.getresponse().read()
            time.sleep(2)
            resource.prlimit(net.process[0].pid, resource.RLIMIT_NOFILE, (3, 3))
            connection.request("POST", "/v1/blocks", os.urandom(1000), headers)
            reply = connection.getresponse()
            print("supply:", reply.status, reply.read())
            return reply.status == 200


conclude(trial)
