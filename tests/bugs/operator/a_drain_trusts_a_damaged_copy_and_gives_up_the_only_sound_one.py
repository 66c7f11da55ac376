"""A block is supplied at two nodes. One bit flips on the disk of the first, which has 40% of the
stake. The second, whose copy is sound, is then drained. The first confirms the block without
reading it. After the wipe nobody can rebuild it. The control flips no bit."""

import os
import time

from operators import Network, conclude


def trial(has_trigger):
    with Network(4, "--schedule", 0, stakes=[2, 1, 1, 1]) as net:
        net.start_all()
        block = os.urandom(100_000)
        root = net.supply(3, block)
        time.sleep(0.1)
        net.supply(0, block)
        if has_trigger:
            [segment] = [
                entry.path for entry in os.scandir(net.disk(0)) if entry.name.endswith(".custody")
            ]
            with open(segment, "r+b") as file:
                file.seek(file.read().index(block[3000:3030]))
                file.write(bytes([block[3000] ^ 1]))
                file.flush()
                os.fsync(file.fileno())
        time.sleep(2)
        code, said = net.swell(3, "drain", "--timeout", 40)
        print(f"swell drain exits with {code}: {said}")
        if code:
            assert has_trigger
            return True
        net.stop(3)
        # Until a restart or later blocks, the other node may still have the block in memory.
        net.stop(0)
        net.start(0)
        net.ready([0])
        net.wipe(3)
        net.start(3)
        got = net.get(1, root, 15_000)
        print(
            "a get gives",
            "the block" if got == block else got,
            "and the nodes list",
            [net.custody(node, root) for node in net.nodes],
            "chunks",
        )
        return got == block


conclude(trial)
