"""What one of a key's two processes has confirmed is served, whichever of them is active."""

import time

import pytest

from regressions.signing.twins import (
    BY_CLOCK,
    begin,
    either_guard,
    stands_by,
    start_spare,
    take_over,
    wait_standby,
)
from rig import block, happens, in_parallel, require

pytestmark = either_guard


def certify_and_lose_the_proposer(net, data):
    """Validator 1 has half of the stake, and is the only other signer."""
    net[2].kill()
    net[3].kill()
    slot = net.next_turn(net[0])
    root = net[0].publish(slot, data)
    net[0].kill()
    return slot, root


def stop_while_its_peers_return(net, spare):
    """Validator 1 stops when no peer is up, so nobody passes its key on."""
    net[1].stop()
    time.sleep(12)
    net.start(nodes=net[2:])
    if spare:
        take_over(spare)
    time.sleep(15)


@pytest.mark.bug("K8")
@pytest.mark.parametrize("how", ["supplied", "certified"])
def test_a_node_that_returns_as_the_spare_serves_what_it_confirmed(network, guard, trigger, how):
    stakes = [1, 3 if how == "certified" else 1, 1, 1]
    net = begin(network(4, "--schedule", 0, stakes=stakes), guard, keys=[1])
    spare, data = start_spare(net[1]) if trigger else None, block(300_000)
    time.sleep(8)
    if how == "certified":
        _, root = certify_and_lose_the_proposer(net, data)
        stop_while_its_peers_return(net, spare)
    else:
        root = net[1].supply(data)
        net[1].stop()
        time.sleep(5)
    net[1].start()
    wait_standby(net[1]) if trigger else net[1].wait_ready()
    net.wait_ready(net[2:])
    assert any(net[2].get(root, 12_000) == data for _ in range(3))


@pytest.mark.bug("K9")
def test_a_supply_that_a_cut_off_spare_confirms_can_be_fetched(network, guard, trigger):
    """The spare leaves standby after 3 s of the cut, and stands by again after it."""
    net = begin(network(4), guard, keys=[1])
    spare, data = start_spare(net[1]), block(300_000)
    if trigger:
        net.links.cut([spare])
    time.sleep(4)
    reply = spare.offer_supply(data)
    time.sleep(max(0, 1 - reply.seconds))
    net.links.heal()
    if not reply:
        assert reply.status == 503
        return
    for node in net[1:3]:
        assert node.get(reply.root, 12_000) == data


@pytest.mark.bug("K11")
def test_large_supplies_on_a_standby_are_not_called_missing(network, guard, trigger):
    net = begin(network(4, "--slot-ms", 1000), guard, keys=[1])
    spare = start_spare(net[1]) if trigger else None
    time.sleep(7)
    roots = [net[1].supply(block(16_000_000)) for _ in range(4)]
    net[1].stop()
    if trigger:
        spare.wait_ready(90)
    net[1].start()
    wait_standby(net[1]) if trigger else net[1].wait_ready()
    assert "missing" not in in_parallel(lambda root: net[2].fetch(root, 12_000).error, roots)


@pytest.mark.bug("K12")
def test_a_certified_block_on_a_standby_gets_its_header_back(network, guard, trigger):
    net = begin(network(4, *BY_CLOCK, stakes=[1, 3, 1, 1]), guard, keys=[1])
    spare, data = start_spare(net[1]) if trigger else None, block(30_000)
    time.sleep(12)
    slot, root = certify_and_lose_the_proposer(net, data)
    stop_while_its_peers_return(net, spare)
    net[1].start()
    require(not trigger or happens(lambda: stands_by(net[1]), 20), "it does not stand by")
    assert net[2].wait_ready().get(root, 12_000) == data
    time.sleep(10)
    assert [it["root"] for it in net[2].slot_blocks(slot)["blocks"]] == [root]
    assert net[2].header(root)
    assert net[2].read_stream(slot)["verdict"] == "available"
