"""Four validators. Validators 1 and 2 certify a block while validator 3 is down. They lose their
disks, and the proposer goes down. Their first start on the new disks fails, since the port is
taken, and the second succeeds. All three then list the slot as empty, and call the header missing.
The proposer returns with the block.

Promise: B13, and P8. A wiped node says `catching_up` until it can rule the block out.

Cause: `Builder::start` writes the identity before it binds. So `Store::was_used` is true at the
next start, and custody does not count the disk as emptied (`Config::has_run`).

With --control no start fails."""

import signal
import time

from rigs import fail_to_start, moves


def trial(has_trigger):
    with moves.Network(4, "--told-slots", "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.advance(4)
        net.ready(net.nodes)
        net.publish(0, 4, moves.block())
        net.kill(3, signal.SIGTERM)
        net.advance(5, [0, 1, 2])
        root = net.publish(0, 5, moves.block())["root"]
        net.advance(6, [0, 1, 2])
        time.sleep(1)
        for node in (0, 1, 2):
            net.kill(node)
        for node in (1, 2):
            net.wipe(node)
            if has_trigger:
                fail_to_start(net, node)
        net.start_all([1, 2, 3])
        for slot in range(6, 12):
            net.advance(slot, [1, 2, 3])
            time.sleep(1)
        time.sleep(6)
        listed = net.call(3, "/v1/slots/5/blocks")
        header = net.call(3, f"/v1/blocks/{root}/header")
        print("the list is", listed, "and the header", header)
        net.start(0)
        net.advance(11, [0])
        assert isinstance(net.get(3, root, 15_000), bytes)
        return not (listed[0] == 200 and not listed[1]["blocks"]) and header[0] != 404


moves.conclude(trial)
