"""The count of undispersed blocks, on which a critical alert fires."""

import time

from rig import block, require


def test_a_fast_chain_has_no_undispersed_block(network, trigger):
    """Every block is certified. The control makes under 100 a second."""
    net = network(3, "--told-slots", "--slot-ms", 50, "--schedule", 0, bls=False).start()
    net.advance(1)
    net.wait_ready()
    began = time.time()
    for slot in range(2, 2002):
        net.advance(slot, net[:1] if slot % 2 else None)
        require(net[0].insist(slot, block(100), 10, pause=0.002))
        time.sleep(max(0, began + slot / (140 if trigger else 80) - time.time()))
    rate = 2000 / (time.time() - began)
    require(not trigger or rate > 105, f"the chain is too slow, at {rate} blocks a second")
    time.sleep(12)
    events = ("published", "dispersed", "undispersed")
    counts = {it: net[0].metric(f'swell_blocks_total{{event="{it}"}}') for it in events}
    print("RESULT", rate, counts)
    require(counts["dispersed"] == counts["published"], "a block has no certificate")
    assert not counts["undispersed"]
