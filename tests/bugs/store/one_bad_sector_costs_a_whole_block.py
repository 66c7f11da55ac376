"""One sector goes bad in a block of which a node has more than k chunks. Once its peers are down,
it never returns that block again.

With --control no sector is bad.
"""

import os
import time

from disks import Network, conclude, until
from drives import Drive


def trial(has_trigger):
    with Drive() as drive, Network(4, "--told-slots", schedule=[0]) as net:
        os.mkdir(f"{drive.path}/data")
        os.symlink(f"{drive.path}/data", net.disk(1))
        net.start_all()
        net.advance(1)
        block = os.urandom(4_000_000)
        _, answer = net.call(0, "/v1/slots/1/block?wait=dispersed", block)
        root, k = answer["root"], answer["k"]
        until(lambda: net.custody(1, root) > 1.1 * k, 30, "the node has no spare chunks")
        # The block leaves memory.
        net.advance(2)
        time.sleep(9)
        if has_trigger:
            drive.spoil(f"{net.disk(1)}/{max(net.segments(1), key=net.segments(1).get)}", 1_000_000)
        for node in 0, 2, 3:
            net.kill(node)

        began, answers = time.time(), []
        while time.time() - began < 60 and block not in answers:
            answers.append(net.get(1, root, 4000))
            time.sleep(1)
        if block in answers:
            print(f"it had the block after {time.time() - began:.0f} s")
            return True
        sound = sum(
            net.call(1, f"/v1/blocks/{root}/chunks/{index}")[0] == 200 for index in range(2 * k)
        )
        print(
            f"{len(answers)} gets in 60 s gave {set(answers)},"
            f" while it serves {sound} checked chunks, and k is {k}"
        )
        assert sound >= k, "the sector has cost too much"
        return False


conclude(trial)
