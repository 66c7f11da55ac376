"""Default retention, told slots, a chain that is faster than its `slot_ms`. It takes eleven
minutes, since blocks must expire once.

Two blocks, one published and one supplied at node 0, expire and are deleted. Node 0 is backed up.
The same bytes are published and supplied again, node 0 confirms both, and the chain goes on for 120
slots. Node 0 is drained, and its backup is restored. It is ready without either block, though its
peers owe both for nine more minutes. With --control it starts on an empty directory, which is said
to be no safer than a backup."""

import os
import shutil
import signal
import time

from nodes import Network, conclude, until, within


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "1,2,3") as net:
        net.start_all()
        published, supplied = os.urandom(50_000), os.urandom(50_000)

        def use_both(first):
            net.advance(first)
            roots = [net.publish(1 + first % 3, first, published), net.supply(0, supplied)]
            until(
                lambda: all(net.custody(0, root) for root in roots),
                10,
                "node 0 has not confirmed both",
            )
            time.sleep(3)
            for slot in range(first + 1, first + 121):
                net.advance(slot)
                net.publish(1 + slot % 3, slot, os.urandom(1000))
            return roots

        roots = use_both(1)
        time.sleep(600)
        until(
            lambda: all(net.call(0, f"/v1/blocks/{root}/chunks/0")[0] == 404 for root in roots),
            60,
            "the blocks are not deleted",
        )
        time.sleep(10)
        net.kill(0, signal.SIGTERM)
        shutil.copytree(net.disk(0), f"{net.folder}/backup")
        net.start(0)
        net.advance(121, [0])
        net.ready([0])

        use_both(122)
        assert net.call(0, "/v1/drain", b"")[0] in (200, 202, 204)
        until(lambda: net.call(0, "/v1/drain")[1]["safe_to_wipe"], 60, "the drain does not end")
        net.wipe(0)
        if has_trigger:
            shutil.copytree(f"{net.folder}/backup", net.disk(0))
        net.start(0)
        net.advance(242, [0])
        if not within(lambda: net.is_ready(0), 60):
            return True
        time.sleep(15)
        lists = [[net.custody(node, root) for node in net.nodes] for root in roots]
        print(
            f"node 0 is ready; chunks of the published block: {lists[0]}; of the supplied one:"
            f" {lists[1]}; {net.call(0, '/v1/status')[1]['custody']}"
        )
        return all(it[0] != 0 for it in lists)


conclude(trial)
