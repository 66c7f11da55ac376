"""`swell verify equivocation` says not to trust a true event, as the Python client gives it.

Promise: the command takes "the data of an `equivocation` event", whose headers "anyone with the
roster can check".

A key is made to sign twice in the documented way: every witness is offline or has lost its disk.
The control takes `id` out of the event before it saves it.

Cause: `_read_events` in clients/python adds `id` to the event's data, and `Claims::hold_to` in
crates/swell/src/verify.rs refuses every field that the proof does not show.
"""

import contextlib
import json
import signal
import sys

from cluster import Cluster, conclude, swell


def trial(has_trigger):
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
    signal.alarm(120)
    with Cluster(4, "--told-slots", "--slot-ms", 1000, "--schedule", 0) as net:
        net.start_all()
        net.advance(1)
        root = net.publish(0, 1, b"one")
        net.client(1).supply(net.client(1).fetch(root))
        for node in net.nodes:
            net.kill(node)
        for node in 0, 2, 3:
            net.wipe(node)
            net.start(node)
        net.advance(1)
        net.ready(0, 2, 3)
        net.publish(0, 1, b"two")
        with contextlib.closing(net.client(2).events()) as events:
            net.start(1)
            net.advance(1)
            event = next(it for it in events if it["type"] == "equivocation")
        if not has_trigger:
            del event["id"]
        (net.folder / "event.json").write_text(json.dumps(event))
        said = swell("verify", "equivocation", net.folder / "event.json", "--roster", net.roster)
        print((said.stdout + said.stderr).decode().strip())
        return said.returncode == 0


conclude(trial)
