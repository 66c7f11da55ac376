"""A proposer has two slots in a row. It opens the second's stream while the first's is open, as the
manual allows, and crashes. It is back at once, on the same disk. Readers of the second are told
`abandoned`. Those of the first have had a slice, wait 18 s, and are told `missing`, as is every
later reader. With --plain the second slot has a plain block instead.

Promise: a broken stream is called abandoned (P21). "A proposer that restarts in mid-stream still
says that its stream has no block" (docs/embedding.md).

Cause: `has_broken_off` (custody/src/keeper/repairing/attendance.rs) knows only the guard's last
slot.

With --control the second slot is not used."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from common import certify, crowd, stream_end


def body():
    yield os.urandom(50_000)
    time.sleep(4)


def trial(has_trigger):
    with ThreadPoolExecutor(8) as pool, crowd.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        slot = net.wait_for_slot(net.slot() + 2)
        readers = [pool.submit(stream_end, net, node, slot, 30_000) for node in (1, 2)]
        pool.submit(net.call, 0, f"/v1/slots/{slot}/stream", body())
        time.sleep(0.6)
        if has_trigger and "--plain" in sys.argv:
            net.publish(0, slot + 1, os.urandom(1000))
        elif has_trigger:
            pool.submit(net.call, 0, f"/v1/slots/{slot + 1}/stream", body())
        time.sleep(0.4)
        net.kill(0)
        net.start(0)
        net.ready([0])
        ends = [reader.result() for reader in readers] + [stream_end(net, 3, slot, 8000)]
        crowd.say("two readers of the broken stream, and a late one, are told", ends)
        return set(ends) == {"abandoned"}


crowd.conclude(trial)
