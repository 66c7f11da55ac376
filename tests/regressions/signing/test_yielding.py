"""A key must go on at its spare when its active host cannot sign, or stops."""

import time

import pytest

from regressions.signing.guarded import (
    guarded,
    seconds_until_certified,
    signing,
    standing_by,
    wait_for_a_slice,
)
from regressions.signing.twins import (
    BY_CLOCK,
    TOLD,
    begin,
    either_guard,
    race,
    signs_soon,
    start_spare,
    take_over,
    wait_standby,
)
from regressions.steps import change_roster
from rig import Fault, background, block, happens, require


@pytest.mark.bug("C189")
@pytest.mark.parametrize("fault", [Fault.DEAD, Fault.FROZEN], ids=["dead", "frozen"])
def test_a_spare_takes_over_from_a_node_whose_disk_has_failed(network, trigger, fault):
    net, _ = guarded(network, 4, "--slot-ms", 250)
    twins = [net[0], standing_by(net.add_spare(net[0]))]
    require(seconds_until_certified(net, net[0], time.monotonic()) < 30)
    if trigger:
        net[0].disk.fail(fault)
        time.sleep(2)
    replies = {}

    def one_signs():
        replies.update({node: node.offer(net.slot() + 1, block()) for node in twins})
        return any(replies.values())

    has_signed = happens(one_signs, 30, pause=0.3)
    net[0].disk.mend()
    assert has_signed, replies


@pytest.mark.bug("C185")
def test_a_spare_takes_over_after_its_key_has_left_etcd(network, trigger):
    """In the control, the key has never had etcd."""
    net = begin(network(4, *BY_CLOCK), "etcd" if trigger else "peers")
    active, spare = net[0], start_spare(net[0])
    spare.stop()
    active.stop()
    for node in (active, spare):
        node.configure(guard=None)
        (node.home / "key.guard-id").unlink(missing_ok=True)
    require(signs_soon(take_over(active.start()), 40), "the key does not leave its guard")
    wait_standby(spare.start())
    time.sleep(5)
    active.stop()
    has_signed = signs_soon(spare, 35)
    print(signing(spare), spare.metric("swell_spare_needs_promotion"))
    assert has_signed, spare.readiness()


@pytest.mark.bug("C196")
@either_guard
def test_the_key_goes_back_from_a_spare_that_lacks_an_epoch(network, guard):
    net = begin(network(4, "--slot-ms", 500, "--schedule", 0), guard)
    active, spare = net[0], net.add_spare(net[0])
    own_roster = spare.home / "own-roster.toml"
    own_roster.write_text(net.roster.path.read_text())
    spare.configure(roster=str(own_roster))
    wait_standby(spare.start())
    first = net.slot() + 8
    change_roster(net, "--at-slot", first, reloaded=net[:4])
    net.wait_for_slot(first + 4)
    active.restart()
    assert signs_soon(active, 25), (active.readiness(), spare.readiness())
    require("leaves its key" in spare.log(), "the spare has never had the key")
    assert race([active, spare], 3) == {active}


@pytest.mark.bug("C189")
@pytest.mark.second_signature
@either_guard
def test_a_key_goes_to_and_from_a_host_whose_guard_file_fails(network, guard):
    """Both hosts are offered every slot meanwhile."""
    net = begin(network(4, "--slot-ms", 500, "--schedule", 0), guard)
    active, spare = net[0], start_spare(net[0])
    racing = background(race, [active, spare], 14)
    time.sleep(1)
    active.disk.fail(Fault.DEAD, file="guard")
    assert racing.result() == {active, spare}
    active.disk.mend()
    spare.stop()
    assert signs_soon(active, 15)


@pytest.mark.bug("C198")
@either_guard
def test_a_passing_disk_fault_beside_a_spare_costs_no_told_slot(network, guard, trigger):
    """The chain offers the same block throughout. In the control the key has no spare."""
    net, data = begin(network(4, *TOLD), guard, slot=4), block()
    hosts = [net[0], *([start_spare(net[0], 4)] if trigger else [])]
    net.advance(5)
    time.sleep(1)
    net[0].disk.fail(Fault.WRITES | Fault.SYNCS)
    require(not net[0].offer(5, data), "the node signs with no disk")
    time.sleep(7)
    net[0].disk.mend()
    assert happens(lambda: any(it.offer(5, data, timeout_ms=2000) for it in hosts), 15, 0.3)


@pytest.mark.bug("C198")
@pytest.mark.second_signature
@either_guard
def test_a_host_that_yields_leaves_its_spare_no_slot_that_it_has_signed(network, guard):
    """Slices of a stream have left, with no header. The host then tries the next slot in vain."""
    net = begin(network(4, *TOLD), guard, slot=4)
    active, spare = net[0], start_spare(net[0], 4)
    net.advance(5)
    stream = active.open_stream(5).write(block(300_000))
    wait_for_a_slice(net[1], 5)
    active.disk.fail(Fault.WRITES | Fault.SYNCS, file="guard")
    require(not stream.finish() and not active.offer(6, block()), "the node signs with no disk")
    require(happens(lambda: "leaves its key" in active.log(), 15), "the node does not yield")
    assert not spare.insist(5, block(), 5)
    # The host asks etcd while it codes the block, so it may have got the slot that it tried.
    slot = 7 if guard == "etcd" and f"{6:020}" in net.etcd.entries(active) else 6
    net.advance(slot)
    assert spare.insist(slot, block(), 15)
    active.disk.mend()
