"""A disk that fails for a while must cost no confirmed data."""

import time

import pytest

from rig import Fault, block, require, until


@pytest.mark.bug("L37")
@pytest.mark.seconds(70)
def test_one_failed_read_at_a_start_deletes_no_supply(network, trigger):
    """An expired block is supplied again, twice. A compaction then moves its chunks to a later
    segment than the one with its pin. The node restarts, and the pin's segment fails to read for
    half a second. In the control it reads well."""
    net, retention_s = network(4, "--slot-ms", 300, "--retained-slots", 100).up(), 30
    node, data = net[0], block(100_000)
    net.wait_for_slot(0, offset=1)
    root = node.supply(data)
    until(lambda: node.chunk(root).status == 404, 3 * retention_s, "the block did not expire")

    # The chain supplies the old block beside a larger one, and once more before both expire.
    node.supply(block(600_000))
    node.supply(data)
    time.sleep(retention_s - 2)
    owed_until = time.monotonic() + retention_s
    node.supply(data)
    with_pin = max(node.disk.segments())
    node.restart()
    while sum(node.disk.segments().values()) > 400_000 and time.monotonic() < owed_until - 15:
        time.sleep(0.1)
    require(node.get(root) == data, "the block is gone before the fault")

    node.stop()
    node.disk.fail(Fault.READS if trigger else 0, with_pin, positioned_only=True)
    node.start()
    time.sleep(0.5)
    node.disk.mend()
    time.sleep(2)
    chunk, answer = node.chunk(root), node.get(root)
    require(time.monotonic() < owed_until, "the machine was too slow")
    assert chunk.status != 404
    assert answer not in ("missing", "expired")
