"""What operators do to a key with two hosts, rightly or by mistake. No slot is signed twice, and
the key goes on signing."""

import time

import pytest

from regressions.signing.format_5 import has_key
from regressions.signing.twins import (
    BY_CLOCK,
    GRANT_WAIT_S,
    TOLD,
    begin,
    is_active,
    promote,
    race,
    signs_soon,
    start_spare,
    take_over,
    wait_standby,
)
from rig import block, in_parallel, require, until
from rig.etcd import Etcd

pytestmark = pytest.mark.second_signature
ENDS = {
    "spare first": lambda active, spare: (spare.stop(), active.stop()),
    "active first": lambda active, spare: (active.stop(), spare.stop()),
    "together": lambda *both: in_parallel(lambda node: node.stop(), both),
    "killed": lambda active, spare: (active.kill(), spare.kill()),
    "spare killed in the handover": lambda active, spare: (
        spare.pause(),
        active.stop(),
        spare.kill(),
    ),
}


def with_spare(network, guard="peers", **options):
    net = begin(network(4, *BY_CLOCK, **options), guard)
    spare = start_spare(net[0])
    time.sleep(5)
    require(signs_soon(net[0], 10), "validator 0 does not sign")
    return net, spare


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("release", ["this", "format 5"])
def test_one_host_signs_after_all_have_stopped(network, swell, format_5, release, end):
    """It needs no promotion, unless the earlier release has left both disks as spares. That one
    does so if either host ends before it has heard of the other's stop."""
    net, spare = with_spare(network, build=swell if release == "this" else format_5)
    ENDS[end](net[0], spare)
    for node in net[1:]:
        node.stop()
    are_spares = release == "format 5" and not (has_key(net[0]) or has_key(spare))
    print(f"both disks are spares: {are_spares}")
    require(end != "killed" or not are_spares, "a crash has made a spare of the active node")
    net.start(nodes=net.nodes, build=swell)
    if are_spares:
        time.sleep(5)
        assert any(map(promote, [net[0], spare]))
    assert len(race([net[0], spare], GRANT_WAIT_S)) == 1, [it.readiness() for it in net.nodes]


def test_a_promotion_beside_the_active_node_is_refused_and_changes_nothing(network):
    net, spare = with_spare(network)
    assert spare.swell("promote").returncode != 0
    net[0].kill()
    assert not race([spare], GRANT_WAIT_S)


@pytest.mark.parametrize("are_parted", [False, True], ids=["linked", "parted"])
@pytest.mark.parametrize("end", ["handover", "two promotions"])
def test_a_spare_and_its_clone_do_not_both_get_the_key(network, end, are_parted):
    net, spare = with_spare(network)
    spare.stop()
    clone = net.add_clone(spare).start()
    for node in (spare.start(), clone):
        wait_standby(node)
    time.sleep(3)
    if are_parted:
        net.links.partition([spare, *net[1:3]], [clone, net[3]])
    net[0].stop() if end == "handover" else net[0].kill()
    if end == "two promotions":
        in_parallel(promote, [spare, clone])
    assert race([spare, clone], GRANT_WAIT_S + 10), [it.readiness() for it in net.running]


@pytest.mark.parametrize("peers", [0, 1, 2])
def test_a_snapshot_from_before_a_handover_does_not_sign_beside_the_spare(network, peers):
    """The machine is rolled back with its second guard file, and reaches only so many peers."""
    net, spare = with_spare(network)
    snapshot = net[0].disk.snapshot()
    net[0].stop()
    require(signs_soon(spare, 15), "the spare does not take over")
    net[0].disk.roll_back(snapshot)
    net.links.partition(net[: peers + 1], [spare, *net[peers + 1 :]])
    require(race([net[0].start(), spare], GRANT_WAIT_S + 10), "neither process signs")


@pytest.mark.parametrize("peers", [1, 2])
def test_a_spare_that_is_rolled_back_cannot_use_an_old_handover(network, peers):
    net, spare = with_spare(network)
    with spare.paused():
        net[0].stop()
        snapshot = spare.disk.snapshot()
    until(lambda: is_active(spare), 10, "the spare does not take over")
    wait_standby(net[0].start())
    time.sleep(3)
    spare.stop()
    require(signs_soon(net[0], 15), "the key does not come back")
    spare.disk.roll_back(snapshot)
    net.links.partition([spare, *net[1 : peers + 1]], [net[0], *net[peers + 1 :]])
    require(race([net[0], spare.start()], GRANT_WAIT_S + 10), "neither process signs")


def test_a_promotion_that_comes_as_the_active_node_returns_leaves_one_signer(network):
    net, spare = with_spare(network)
    net[0].kill()
    take_over(spare)
    race([net[0].start(), spare], GRANT_WAIT_S)
    assert len(race([net[0], spare], 5)) == 1


@pytest.mark.parametrize("peers", [0, 1])
@pytest.mark.parametrize("is_promoted", [False, True], ids=["started", "promoted"])
def test_a_host_whose_guard_was_forgotten_does_not_sign_beside_a_guarded_one(
    network, is_promoted, peers
):
    """The guarded host reaches etcd throughout, and so many peers."""
    net = begin(network(4, *BY_CLOCK), "etcd")
    other = net.add_spare(net[0])
    other.configure(guard=None)
    (other.home / "key.guard-id").unlink()
    wait_standby(other.start())
    net.links.partition(net[: peers + 1], [other, *net[peers + 1 :]])
    if is_promoted:
        take_over(other)
    race([net[0], other], GRANT_WAIT_S + 15)


@pytest.mark.parametrize("peers", [0, 1, 3])
def test_a_guarded_spare_does_not_sign_beside_a_host_that_has_yet_to_get_its_guard(network, peers):
    """The key moves to etcd one host at a time. The first keeps so many peers."""
    net, spare = with_spare(network)
    spare.stop()
    Etcd(net, count=1).guard(spare)
    spare.start()
    race([net[0], spare], 5)
    if peers < 3:
        net.links.partition(net[: peers + 1], [spare, *net[peers + 1 :]])
    assert race([net[0], spare], GRANT_WAIT_S + 5)


@pytest.mark.bug("S47")
def test_a_key_that_leaves_its_guard_refuses_a_told_slot_that_only_etcd_has(network, trigger):
    """The guarded host is cut off from its peers, and its chain is ahead of theirs. In the control
    it is ahead by one slot."""
    net = begin(network(4, *TOLD), "etcd", slot=5)
    spare, slot = start_spare(net[0], 5), 9 if trigger else 6
    net.links.cut([net[0]])
    net[0].advance(slot)
    first = net[0].offer(slot, block())
    require(trigger or first, "a slot that was claimed before the cut is not signed")
    net[0].kill()
    spare.stop()
    spare.configure(guard=None)
    (spare.home / "key.guard-id").unlink()
    spare.start().advance(5)
    take_over(spare).wait_ready()
    net.advance(slot)
    assert bool(first) != bool(spare.offer(slot, block()))


@pytest.mark.bug("C175")
@pytest.mark.seconds(70)
def test_a_key_signs_after_an_upgrade_that_stops_both_its_hosts(network, swell, format_5, trigger):
    """The spare ends before it has heard of the handover, as it can when both stop together.
    In the control, the spare stops first."""
    net = begin(network(4, *BY_CLOCK, build=format_5))
    active, spare = net[0], start_spare(net[0])
    time.sleep(5)
    require(signs_soon(active, 10), "validator 0 does not sign")
    spare.pause() if trigger else spare.stop()
    active.stop()
    spare.kill()
    for node in net[1:]:
        node.stop()
    net.start(nodes=net.nodes, build=swell)
    assert race([active, spare], 35), [it.readiness() for it in (active, spare)]
