"""One key runs on both sides of a partition, or on two disks in turn.

Its receipt is then on one side, and its stake completes a quorum on the other.
"""

import time

import pytest

from regressions.answers.asking import Certified, by_clock, cut_off
from rig import require, until

pytestmark = pytest.mark.seconds(60)


def with_spares(net, twins):
    spares = [net.add_spare(it).start() for it in twins]
    until(lambda: all(it.status()["standby"] for it in spares), 20, "a spare does not stand by")
    time.sleep(6)
    return spares


def promote(spares):
    """Asks each to take over, which succeeds only where a quorum grants it the key."""
    for spare in spares:
        require(spare.call("/v1/promote", b""), f"{spare} is not promoted")


def case(bug, stakes, twins, side, name):
    return pytest.param(stakes, twins, side, marks=pytest.mark.bug(bug), id=name)


@pytest.mark.parametrize(
    ("stakes", "twins", "side"),
    [
        # The spares are numbered from 4.
        case("W197", [1, 1, 1, 1], [2, 3], [0, 4, 5], "spares_sign_beside_the_proposer"),
        case("W206", [10, 35, 27, 28], [1], [0, 1], "the_deposed_node_signs"),
        case("W207", [12, 40, 28, 20], [1], [0, 3, 4], "the_deposed_node_completes_a_quorum"),
        case("W209", [1, 1, 1, 1], [1, 2], [0, 1, 2], "spares_complete_a_quorum"),
    ],
)
def test_a_block_is_certified_on_one_side_of_a_partition(network, stakes, twins, side):
    net = by_clock(network, 4, stakes=stakes)
    if len(side) == 2:
        # No other proposer signs with so few of its voters.
        net[0].configure(guard="local")
    spares = with_spares(net.up(), [net[it] for it in twins])
    Certified(net[0])
    side = [net[it] for it in side]
    with cut_off(net, side):
        time.sleep(3)
        promote(spares)
        time.sleep(10)
        certified = Certified(net[0])
        certified.watch([it for it in net.nodes if it not in side], 8)
    doubled = [net[it] for it in twins]
    certified.assert_known([it for it in net if it not in doubled], 30)


@pytest.mark.bug("W202")
def test_twins_return_while_the_spares_that_took_over_are_down(network, trigger):
    """In the control the twins sign for the block themselves."""
    net = by_clock(network, 4).up()
    proposer, witness, *twins = net
    spares = with_spares(net, twins)
    Certified(proposer)
    if trigger:
        for twin in twins:
            twin.kill()
        promote(spares)
        net.wait_ready([proposer, *spares])
    witness.kill()
    certified = Certified(proposer)
    for node in net.nodes:
        node.kill()
    time.sleep(4)
    net.start(nodes=net[1:])
    certified.watch(net[1:], 12)
    proposer.start()
    certified.assert_known([witness], 30)


@pytest.mark.bug("W192")
def test_spares_start_before_their_twins(network, trigger):
    net = network(4, "--told-slots", "--slot-ms", 1000, "--schedule", 0).up()
    spares = with_spares(net, net[:3])
    for slot in range(1, 6):
        net.advance(slot)
        certified = Certified(net[0], slot)
    for node in spares + net[:]:
        node.stop()
    first = spares if trigger else net[:3]
    for node, owner in zip(first, net[:3], strict=True):
        node.start("--listen", owner.address)
    net.advance(6)
    certified.watch(first, 12)
    for node in first:
        node.stop()
    net.start().advance(6)
    certified.assert_known(net[:], 40)
