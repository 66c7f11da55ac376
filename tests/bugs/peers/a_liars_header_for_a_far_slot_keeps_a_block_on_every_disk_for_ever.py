"""One validator of four lies. It signs the roots of five honest blocks for a slot of its own that
is thousands of years ahead, shows those headers to one honest node in its list of blocks, and goes
away. No honest node ever deletes those blocks, not after a restart or a wipe either, and /header
names the liar and its far slot. The retention is 100 slots of 150 ms. With --control the liar lists
nothing."""

import os
import shutil
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 150, init=["--retained-slots", "100"]) as net:
        net.turns([0, 1, 2, 3])
        honest = range(3)
        for v in honest:
            net.start(v)
        liar = net.liar(3, 170)
        liar("lists_to", 0)
        net.ready(honest)
        time.sleep(2)
        blocks = [net.publish(1, os.urandom(200_000), "") for _ in range(5)]
        slot, root = blocks[0]
        for _, it in blocks * (not CONTROL):
            liar("list", it, 10**12 + 3, 1)
        net.until_true(lambda: liar("unlisted", 0) == "0", 60)
        if not net.has_chunk(0, root):
            raise RuntimeError("the victim asked for the liar's list too late; run again")
        time.sleep(1)
        liar.kill()
        print(
            f"validator 1 has published 5 blocks from slot {slot} on; the liar has gone in slot"
            f" {net.slot()}"
        )

        def held():
            return [sum(net.has_chunk(v, it) for _, it in blocks) for v in honest]

        net.until(slot + 400)
        print(f"in slot {net.slot()} the nodes still hold", held())
        for v in honest:
            header = net.json(v, f"/v1/blocks/{root}/header")
            custody = net.json(v, f"/v1/blocks/{root}/custody")
            print(
                f"node {v}: /header gives",
                header
                and f"slot {header['slot']} of validator {net.keys.index(header['proposer'])}",
                "and /custody gives slot",
                custody and custody.get("slot"),
            )
        net.kill(0)
        net.start(0)
        net.kill(1)
        shutil.rmtree(f"{net.home[1]}/data")
        net.start(1)
        net.ready(honest)
        time.sleep(30)
        print("two retentions after a restart of node 0 and a wipe of node 1:", held())
        return any(held())


main(shows)
