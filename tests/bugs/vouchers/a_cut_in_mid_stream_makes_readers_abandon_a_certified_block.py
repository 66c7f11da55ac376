"""A proposer streams its block. Readers have the first slice when its link fails for 10 s. It
finishes the block on time, and its one call gets a certificate. Meanwhile every reader has been
told that the slot is over and has no block. One that had no slice would have been told `missing`.

Promise: cutting off a node never costs a right answer. `abandoned` is final, and the end for a
block that may yet come is `missing` (U61).

Cause: `StreamReader::wait` (node/src/handle/reader.rs) ends with `Missing` for `Age::Unheard` only
at offset 0. After a slice, it takes a silent proposer for a dead one.

With --control there is no cut."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from questions import certify, crowd, stream_end


def trial(has_trigger):
    def body():
        yield os.urandom(100_000)
        time.sleep(0.8)
        if has_trigger:
            crowd.split([0])
        yield os.urandom(100_000)

    with ThreadPoolExecutor(8) as pool, crowd.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        slot = net.wait_for_slot(net.slot() + 2)
        readers = [pool.submit(stream_end, net, node, slot, 30_000) for node in (1, 2, 3)]
        path = f"/v1/slots/{slot}/stream?wait=dispersed&timeout_ms=35000"
        publishing = pool.submit(net.call, 0, path, body())
        time.sleep(11)
        if has_trigger:
            crowd.heal()
        status, answer = publishing.result()
        assert status == 200 and answer["certificate"], answer
        ends = [reader.result() for reader in readers]
        crowd.say("the block is certified, and its readers were told", ends)
        return "abandoned" not in ends


crowd.conclude(trial)
