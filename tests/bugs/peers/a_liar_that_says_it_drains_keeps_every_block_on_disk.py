"""One validator of four lies. Every 3 s it says that it is draining, and offers validator 0 the
blocks that validator 0 already has. Each offer renews the retention, so the blocks are never
deleted. The retention is 100 slots of 100 ms. With --control it offers nothing."""

import os
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 100, init=["--retained-slots", "100"]) as net:
        net.turns([0, 1, 2, 3])
        honest = range(3)
        for v in honest:
            net.start(v)
        liar = net.liar(3, 170)
        net.ready(honest)
        time.sleep(2)
        blocks = []
        for _ in range(20):
            blocks.append(net.publish(1, os.urandom(200_000), ""))
            if not CONTROL:
                liar("offer", 0, blocks[-1][1])
        net.until(blocks[-1][0] + 600)
        held = [sum(net.has_chunk(v, root) for _, root in blocks) for v in honest]
        print("six retentions after 20 blocks, the nodes hold", held)
        return any(held)


main(shows)
