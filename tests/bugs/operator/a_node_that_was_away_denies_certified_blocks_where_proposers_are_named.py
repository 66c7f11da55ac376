"""The chain names each slot's proposer. A node is restarted, and misses six slots. It comes back,
is ready, and holds their blocks. Yet it lists those slots as empty, and calls the blocks' headers
and certificates missing.

With --disk the node misses nothing, and has its disk replaced after a drain. The control restarts
it with no slot missed."""

import os
import sys
import time

from operators import Network, conclude


def trial(has_trigger):
    replaces_disk = "--disk" in sys.argv
    with Network(4, "--told-slots", "--told-proposers", "--slot-ms", 1000) as net:
        net.start_all()
        is_away = has_trigger and not replaces_disk
        roots = {}
        for slot in range(1, 10):
            if slot == 4 and is_away:
                net.stop(3)
            net.advance(slot, [0, 1, 2] if is_away and slot >= 4 else None, proposer=slot % 3)
            roots[slot] = net.publish(slot % 3, slot, os.urandom(200_000))
            time.sleep(0.3)
        if not is_away:
            if has_trigger:
                assert net.swell(3, "drain", "--timeout", 60)[0] == 0
            net.stop(3)
            if has_trigger:
                net.wipe(3)
        net.start(3)
        net.advance(10, proposer=1)
        assert net.swell(3, "status", "--wait-ready", 60)[0] == 0
        net.publish(1, 10, os.urandom(200_000))
        time.sleep(13)
        wrong = 0
        for slot in (4, 5, 6):
            root = roots[slot]
            assert isinstance(net.get(3, root, 12_000), bytes)
            listed, header, certificate = (
                net.call(3, path)
                for path in (
                    f"/v1/slots/{slot}/blocks",
                    f"/v1/blocks/{root}/header",
                    f"/v1/blocks/{root}/certificate?timeout_ms=3000",
                )
            )
            print(
                f"slot {slot}: it keeps {net.custody(3, root)} chunks; its list is {listed[0]}"
                f" {str(listed[1])[:70]}; /header {header[0]}; /certificate {certificate[0]}"
            )
            wrong += (
                (listed[0] == 200 and not listed[1]["blocks"])
                + (header[0] == 404)
                + (certificate[0] == 404)
            )
        return not wrong


conclude(trial)
