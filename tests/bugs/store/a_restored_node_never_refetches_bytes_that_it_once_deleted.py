"""A block's bytes expire, and are later published again. The network stops for a retention, and one
node is restored from a backup. Its peers still owe that block. It fetches every other block back,
but not this one, because of the old tombstone.

With --control other bytes expire first."""

import os
import shutil
import signal
import time

from disks import Network, conclude, until

RETENTION = 25


def trial(has_trigger):
    with Network(4, "--slot-ms", 250, "--retained-slots", 100, "--schedule", 1) as net:
        net.start_all()
        time.sleep(max(0, net.genesis + 1 - time.time()))

        def publish(block):
            time.sleep(0.3)
            root = net.publish(1, int((time.time() - net.genesis) / 0.25), block)
            until(lambda: net.custody(0, root) > 0, 10, "the block is not saved")
            return root

        def has(node, root):
            return net.call(node, f"/v1/blocks/{root}/chunks/0")[0] == 200

        block = os.urandom(50_000)
        first = publish(block if has_trigger else os.urandom(50_000))
        until(lambda: not has(0, first), 3 * RETENTION, "the block did not expire")
        time.sleep(1)
        shutil.copytree(net.disk(0), f"{net.folder}/backup")
        repeated, other = publish(block), publish(os.urandom(50_000))
        for node in net.nodes:
            net.kill(node, signal.SIGTERM)
        shutil.rmtree(net.disk(0))
        os.rename(f"{net.folder}/backup", net.disk(0))
        time.sleep(RETENTION + 5)
        assert all(net.start(node) for node in net.nodes)
        for _ in range(15):
            time.sleep(1)
            if has(0, repeated):
                return True
        assert has(2, repeated), "the machine was too slow"
        is_ready = net.call(0, "/readyz")[0] == 200
        print(
            "after 15 s the node lacks the block that it had confirmed. It has the next one:"
            f" {has(0, other)}; ready: {is_ready}"
        )
        return not is_ready


conclude(trial)
