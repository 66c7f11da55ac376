"""A node that was away fetches a backlog of small blocks as fast as its link allows."""

import resource
import time

import pytest

from rig import block, in_parallel, require

BLOCKS, BYTES = 1900, 1000


def chain_without(net, absent):
    """Has the others certify a block in each slot. Returns the roots, and the last slot."""
    present, roots = [it for it in net if it is not absent], []
    for slot in range(2, BLOCKS + 2):
        net.advance(slot, present)
        roots.append(net.proposer(slot).publish(slot, block(BYTES)))
    return roots, slot


@pytest.mark.bug("C213")
@pytest.mark.nightly
@pytest.mark.seconds(60)
def test_a_backlog_of_two_megabytes_comes_within_12_s(network, trigger):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most, 16_384), most))
    net = network(4, "--told-slots", "--slot-ms", 50, "--schedule", "0,1,2").start()
    net.advance(1)
    net.wait_ready()
    net[3].stop()
    roots, slot = chain_without(net, net[3])
    time.sleep(7)  # No proposer's cap binds any more.
    net[3].start().advance(slot)
    time.sleep(2)

    # The control asks for a tenth of the blocks.
    wanted = roots if trigger else roots[::10]
    replies = in_parallel(lambda root: net[3].fetch(root, 12_500), wanted)
    downlink = net[3].metric("swell_downlink_bytes_per_second")
    require(0.08 * downlink * 12 > 2 * BLOCKS * BYTES, f"the link is too slow: {downlink}")
    late = [it.error for it in replies if not it]
    assert not late, f"{len(late)} of {len(wanted)} gets failed after 12.5 s: {set(late)}"


@pytest.mark.bug("M444")
@pytest.mark.open
@pytest.mark.nightly
@pytest.mark.seconds(60)
@pytest.mark.parametrize("kind", ["at a follower", "supplied"])
def test_other_backlogs_of_small_blocks_come_within_12_s(network, trigger, kind):
    net = network(4, "--told-slots", "--slot-ms", 50, "--schedule", "0,1,2").start()
    net.advance(1)
    net.wait_ready()
    if kind == "supplied":
        node = net[3]
        roots = [net[0].supply(block(BYTES)) for _ in range(800)]
    else:
        roots, slot = chain_without(net, None)
        node = net.add_follower(net[:2])
        time.sleep(7)
        node.start().advance(slot)
        time.sleep(2)
    wanted = roots[:800] if trigger else roots[:800:10]
    replies = in_parallel(lambda root: node.fetch(root, 12_500), wanted)
    late = [it.error for it in replies if not it]
    assert not late, f"{len(late)} of {len(wanted)} gets failed after 12.5 s: {set(late)}"
