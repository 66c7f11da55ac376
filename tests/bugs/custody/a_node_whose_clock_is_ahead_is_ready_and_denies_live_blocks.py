"""Default settings, four validators. Node 3's wall clock steps an hour ahead, and stays there. All
its peers are linked to it.

It stays ready. Of a block that was certified ten seconds ago, it says that the header is `missing`,
that the slot is `expired`, and that the stream is `expired`. It also calls `expired` the slot of a
block that it lists in its own custody. With --control the clock stays right."""

import os
import time

from nodes import Clock, Network, conclude, until


def trial(has_trigger):
    with Network(4, "--schedule", "0") as net:
        clock, now = Clock(net.folder), lambda: int((time.time() - net.genesis) / 6)
        for node in net.nodes:
            net.start(node, env=clock.env if node == 3 else None)
        net.ready(net.nodes)
        first = now()
        owed = net.publish(0, first, os.urandom(100_000))
        until(lambda: net.custody(3, owed), 10, "node 3 lacks the first block")
        clock.skew(3600 if has_trigger else 0)
        until(lambda: now() > first + 1, 20, "the clock stands")
        slot = now()
        root = net.publish(0, slot, os.urandom(100_000))
        time.sleep(10)
        paths = [
            f"/v1/blocks/{root}/header",
            f"/v1/blocks/{root}/certificate",
            f"/v1/slots/{slot}/blocks",
            f"/v1/slots/{first}/blocks",
        ]
        answers = [net.call(3, path) for path in paths]
        stream = net.call(3, f"/v1/slots/{slot}/stream?timeout_ms=2000")[1]
        end = (
            stream[stream.rfind(b'{"verdict"') :].decode().strip()
            if isinstance(stream, bytes)
            else ""
        )
        print(
            f"node 3: ready {net.is_ready(3)}; it lists {net.custody(3, owed)} chunks of slot"
            f" {first}'s block; the stream of slot {slot} ends with {end}"
        )
        for path, (status, answer) in zip(paths, answers, strict=False):
            print(path.replace(root, "ROOT"), status, answer.get("error", ""))
        return all(status != 404 for status, _ in answers) and "expired" not in end


conclude(trial)
