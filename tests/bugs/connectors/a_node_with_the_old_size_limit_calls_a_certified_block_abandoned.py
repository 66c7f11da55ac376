"""While `max_block_bytes` is raised, a ready node says that a certified block's slot has none.

Promise: "`max_block_bytes` can be raised one node at a time" (docs/operating.md). "A live node
raises `Available` or `Invalid` for every certified block", `read_stream` works for any retained
slot (docs/embedding.md), and any node gathers a certificate for any retained block.

Four of eight validators have the new limit, and certify a block over the old one. A ready one of
the others lists no block, ends a read with `abandoned`, has no certificate and raises no
`available`. That stays so after it has given the block by its root. In the control the block is
within the old limit.

Cause: `Keeper::objection` in crates/custody/src/keeper/headers.rs refuses the header as oversized,
and `judge` in lists.rs keeps it only as `Claim::Copied`. `Keeper::blocks` shows no such claim, and
neither `list` nor `sight_stream` in crates/node asks whether the slot has a refused header.
"""

import os
import threading
import time

from cluster import Cluster, conclude


def trial(has_trigger):
    flags = ["--slot-ms", 1000, "--schedule", 0, "--max-block-bytes", 1_000_000]
    with Cluster(8, *flags) as net:
        raised = net.folder / "raised.toml"
        raised.write_text(net.roster.read_text().replace("= 1000000", "= 2000000"))
        for node in net.nodes:
            net.start(node, "--roster", raised if node < 4 else net.roster)
        net.ready(*net.nodes)
        time.sleep(4)
        events, following = [], net.client(7).follow()

        def collect():
            for event in following:
                events.append(event["type"])

        threading.Thread(target=collect, daemon=True).start()
        block, slot = os.urandom(1_500_000 if has_trigger else 900_000), net.status(0)["slot"]
        root = net.publish(0, slot, block)
        time.sleep(15)
        assert net.client(7).get(root, 12_000) == block, "the node does not give the block"
        time.sleep(3)
        assert net.is_ready(7), "the node is not ready"
        status, listed = net.call(7, f"/v1/slots/{slot}/blocks")
        end = net.read(7, slot)[1]
        print("the node is ready, and gives the block by its root")
        print("its list:", status, listed.get("blocks"))
        print("its reader:", end)
        print("its certificate:", net.call(7, f"/v1/blocks/{root}/certificate?slot={slot}")[0])
        print("its events:", events)
        return end["verdict"] != "abandoned" and listed.get("blocks") != []


conclude(trial)
