"""Four validators on a chain that tells its slots. Validator 0 begins the next slot's stream early,
and a reader gets slices. A spare is then started as the manual says, and stands by.

Validator 0 dies, and the spare takes over. When the slot comes it signs another block, and the
reader is told `contradicted`. A vote ends with the voter's own slot, but a process that has yet to
meet its twin signs ahead of that.

With --control the stream's slot has begun before the takeover."""

import os
from concurrent.futures import ThreadPoolExecutor

from pairs import Network, begin_stream, conclude, read_stream, start_spare, until


def trial(has_trigger):
    with ThreadPoolExecutor() as pool, Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, os.urandom(20_000))
        reader = pool.submit(read_stream, net, 1, 6, 25_000)
        writer = begin_stream(net, 0, 6)
        until(lambda: read_stream(net, 1, 6)[0] > 100_000, 5, "no slice has come")
        spare = start_spare(net, 0, 5)
        if not has_trigger:
            net.advance(6, net.process)
        net.kill(0)
        writer.close()
        net.ready([spare])
        net.advance(6, [1, 2, 3, spare])
        root, said = net.offer(spare, 6, os.urandom(100_000), "?wait=dispersed")
        print(f"another block for slot 6, at the spare: {said} {root}")
        print("the reader at validator 1 gets {} bytes, and then {}".format(*reader.result()))
        return root is None


conclude(trial)
