"""Every set names its last slot. Node 3's disk fails, and its chain gives the emptied node the set
in force and the next, as examples/cometbft does. So the node has sets for slots 0 to 9 and from 20
on, and knows that it lacks one between. It is ready all the same, and says that a certified block
of retained slot 15 was never announced, and is abandoned.

The control gives it that set too."""

import os
import shutil
import time

from nodes import Network, conclude, until


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 1000, schedule=[0], last_slot=9) as net:
        sets = [net.epoch(first, [0]) | {"last_slot": first + 9} for first in (10, 20, 30)]

        def give(node, sets):
            assert all(net.call(node, "/v1/epochs", epoch)[0] in (200, 201, 204) for epoch in sets)

        for node in net.nodes:
            assert net.start(node)
            give(node, sets)
        net.advance(15)
        net.ready(net.nodes)
        root = net.publish(0, 15, os.urandom(30_000))
        until(lambda: net.custody(3, root), 10, "it has no custody")
        for slot in range(16, 26):
            net.advance(slot)
        net.kill(3)
        shutil.rmtree(net.disk(3))
        assert net.start(3)
        give(3, sets[1:] if has_trigger else sets)
        net.advance(25)
        time.sleep(15)
        paths = (
            "/readyz",
            f"/v1/blocks/{root}/header",
            "/v1/slots/15/blocks",
            "/v1/slots/15/stream?timeout_ms=3000",
            f"/v1/blocks/{root}/custody",
        )
        ready, header, blocks, stream, custody = answers = [net.call(3, path) for path in paths]
        for path, (status, answer) in zip(paths, answers, strict=False):
            print(path.replace(root, "ROOT"), status, str(answer)[-100:])
        is_empty = blocks[0] == 200 and not blocks[1]["blocks"]
        return (
            header[0] != 404
            and not is_empty
            and not (stream[0] == 200 and b'"verdict":"abandoned"' in stream[1])
        )


conclude(trial)
