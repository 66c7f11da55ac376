#!/usr/bin/env python3
"""A proposer's block is certified. It then signs a second root for the slot, and only the header
gets out. A validator marks it `equivocated`, and is restarted 20 slots later. It must not say
`equivocated: false` afterwards. In the control the chunks get out too.

$CROOKED is the program of crooked.rs. All other nodes are stock."""

import os
import signal
import subprocess
import time

from nodes import PORT, Network, conclude, until, waits_for

DROP_CHUNKS = (
    f"table inet cut {{ chain in {{ type filter hook input priority 0; udp sport {PORT} meta length"
    " > 500 drop; }; }"
)


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 1000, "--proposers-per-slot", "all") as net:
        net.start_crooked(0)
        net.each(net.start, net.nodes[1:])
        net.each(lambda node: net.tell(node, 1))
        net.ready(net.nodes)
        [first] = net.crooked(0, 1, os.urandom(50_000))
        assert net.certificate(1, first)[0] == 200

        def marks(node):
            status, answer = net.call(node, "/v1/slots/1/blocks")
            return [it["equivocated"] for it in answer["blocks"]] if status == 200 else []

        if has_trigger:
            subprocess.run(["nft", "-f", "-"], input=DROP_CHUNKS, text=True, check=True)
        [second] = net.crooked(0, 2, os.urandom(50_000), signed_slot=1)
        until(
            lambda: all(marks(node) == [True, True] for node in (1, 2, 3)),
            15,
            "the second header has not spread",
        )
        for slot in range(2, 21):
            net.each(lambda node: net.tell(node, slot))
            time.sleep(1)
        net.kill(0)
        print("chunks of the second root:", [net.custody(node, second) for node in (1, 2, 3)])
        net.kill(1, signal.SIGTERM)
        net.start(1)
        net.tell(1, 20)
        net.ready([1])
        is_kept = waits_for(lambda: False not in marks(1), 20)
        print("the marks at the restarted node:", marks(1), "at its peers:", marks(2), marks(3))
        return is_kept


conclude(trial)
