"""Several validators have spares at another site, and the link between the sites fails. A validator
with a process on each side must not help both sides to a quorum. No disk is lost, and nobody lies.
"""

import time

import pytest

from regressions.signing.twins import (
    BY_CLOCK,
    GRANT_WAIT_S,
    begin,
    either_guard,
    promote,
    race,
    race_and_promote,
    stands_by,
    start_spare,
    take_over,
)
from rig import in_parallel, require, until
from rig.sandbox import run

pytestmark = either_guard


def two_sites(network, guard):
    """Validators 0 and 1 of four have spares, which have met their twins."""
    net = begin(network(4, *BY_CLOCK), guard, keys=(0, 1))
    spares = [start_spare(node) for node in net[:2]]
    time.sleep(8)
    return net, spares


def crossed_sites(network, guard, count):
    """So many validators of four have a spare, and a partition parts each from its twin."""
    net = begin(network(4, *BY_CLOCK), guard, keys=(0, 1))
    spares = [start_spare(node) for node in net[:count]]
    time.sleep(10)
    net.links.partition([spares[0], net[1], net[3]], [net[0], net[2], *spares[1:]])
    time.sleep(8)
    return net, spares


def part(net, spares, first_site=None):
    """Leaves the spares with validator 3. On that side the floating addresses move to them."""
    net.links.partition(first_site or net[:3], [net[3], *spares])
    net.links.move_address(net[0], spares[0], seen_by=[net[3], spares[1]])
    net.links.move_address(net[1], spares[1], seen_by=[net[3], spares[0]])


def return_behind_the_partition(net, site, spares, restarted=()):
    """The first site is down. The spares take over, and it starts again before its link is back."""
    part(net, spares, site)
    net.start(nodes=restarted)
    in_parallel(take_over, spares)
    time.sleep(10)
    net.start(nodes=site)
    time.sleep(10)
    require(race([net[0], spares[0]], 30), "neither process signs")


@pytest.mark.bug("S18")
@pytest.mark.seconds(180)
def test_a_voter_with_a_process_on_each_side_counts_on_one(network, guard, trigger):
    """Each spare is at the other site. In the control validator 1 has none. A spare that waits
    gives no vote, so under `peers` neither host has most voters until the operator has promoted
    one host of each key."""
    net, spares = crossed_sites(network, guard, 2 if trigger else 1)
    signers = race([net[0], spares[0]], 120)
    if guard == "etcd" and trigger:
        require(signers, "neither process signs")
    print("promoted:", promote(net[0]), promote(spares[0]))
    signers |= race([net[0], spares[0]], GRANT_WAIT_S)
    if not signers:
        print("validator 1 is promoted:", promote(net[1]))
        require(race([net[0], spares[0]], 15), "neither process signs")


@pytest.mark.bug("S18")
@pytest.mark.seconds(160)
def test_a_spare_that_restarts_in_a_partition_gets_no_key_from_another(network, guard, trigger):
    net, spares = two_sites(network, guard)
    part(net, spares)
    time.sleep(5)
    if trigger:
        spares[0].restart()
    race_and_promote(net[0], spares[0], 100)


@pytest.mark.bug("S24")
@pytest.mark.seconds(160)
def test_a_second_short_partition_is_as_safe_as_the_first(network, guard, trigger):
    net, spares = two_sites(network, guard)
    if trigger:
        part(net, spares)
        require(race([net[0], spares[0]], 15), "neither process signs")
        run("nft", "delete", "table", "ip", "moved")
        net.links.heal()
    time.sleep(60)
    until(lambda: all(map(stands_by, spares)), 20, "a spare does not stand by")
    net.wait_ready()
    part(net, spares)
    race_and_promote(net[0], spares[0], 25)


@pytest.mark.bug("S30")
@pytest.mark.parametrize("second_spare", ["restarts", "is new"])
def test_spares_that_start_in_a_partition_do_not_grant_each_other_their_keys(
    network, guard, trigger, second_spare
):
    is_new = trigger and second_spare == "is new"
    net = begin(network(4, *BY_CLOCK), guard, keys=(0, 1))
    spares = [start_spare(net[0]), net.add_spare(net[1]) if is_new else start_spare(net[1])]
    time.sleep(8)
    part(net, spares)
    if is_new:
        spares[1].start()
        # With a promotion these would be two crossed hosts, which only a shared guard keeps apart.
        require(race([net[0], spares[0]], 30), "neither process signs")
        return
    if trigger:
        time.sleep(5)
        for spare in spares:
            spare.kill()
        net.start(nodes=spares)
    race_and_promote(net[0], spares[0], 30)


@pytest.mark.bug("S31")
def test_hosts_that_handed_over_and_return_do_not_sign_beside_their_spares(network, guard, trigger):
    """In the control the first site crashes, and hands nothing over."""
    net, spares = two_sites(network, guard)
    site = [net[2], net[1], net[0]]
    for node in site:
        node.stop() if trigger else node.kill()
    return_behind_the_partition(net, site, spares)


@pytest.mark.bug("S34")
def test_nor_do_they_with_a_third_validators_spare_at_their_site(network, guard, trigger):
    net = begin(network(4, *BY_CLOCK), guard, keys=(0, 1, 3))
    spares = [start_spare(node) for node in net[:2]]
    site = [*([start_spare(net[3])] if trigger else []), net[2], net[1], net[0]]
    time.sleep(8)
    for node in site:
        node.stop()
    return_behind_the_partition(net, site, spares)


@pytest.mark.parametrize(
    "spares_have",
    [
        pytest.param("crashed", marks=pytest.mark.bug("S35")),
        pytest.param("stopped", marks=pytest.mark.bug("S36")),
    ],
)
def test_nor_do_hosts_that_stopped_while_their_spares_were_down(
    network, guard, trigger, spares_have
):
    net, spares = two_sites(network, guard)
    site, down = [net[2], net[1], net[0]], spares if trigger else []
    for spare in down:
        spare.kill() if spares_have == "crashed" else spare.stop()
    time.sleep(4 if spares_have == "crashed" else 0)
    for node in site:
        node.stop()
    return_behind_the_partition(net, site, spares, restarted=down)
