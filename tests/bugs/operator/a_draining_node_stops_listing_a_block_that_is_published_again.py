"""An idle chain publishes the same bytes in every slot. A node confirms them in slot 1, and is then
drained. From slot 9 on its /custody lists no chunk of that block. Before that it names slots that
began after the drain. The control publishes other bytes."""

import os
import time

from operators import Network, conclude, until


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0, "--slot-ms", 500) as net:
        net.start_all()
        block = os.urandom(3000)
        net.advance(1)
        root = net.publish(0, 1, block)
        until(lambda: net.custody(3, root), 10, "node 3 has not confirmed the block")
        assert net.call(3, "/v1/drain", b"")[0] == 200
        counts = []
        for slot in range(2, 13):
            net.advance(slot)
            net.publish(0, slot, block if has_trigger else os.urandom(3000))
            time.sleep(0.5)
            listed = net.call(3, f"/v1/blocks/{root}/custody")[1]
            counts.append(net.custody(3, root))
            print(f"in slot {slot}, /custody has slot {listed.get('slot')} and {counts[-1]} chunks")
        return 0 not in counts


conclude(trial)
