"""Above 128 validators, a new host must sign no slot of one that is cut off, even if no peer still
has the link on which it granted the key."""

import time

import pytest

from regressions.signing.twins import BY_CLOCK, race, signs_soon
from regressions.steps import crowd, start_together
from rig import Node, in_parallel, require

pytestmark = pytest.mark.bug("S44")


def race_a_new_host(first, seconds):
    """The first host loses its network, and the key starts on a new host with an empty disk."""
    time.sleep(25)
    require(signs_soon(first, 20), "validator 0 no longer signs")
    # That slot is used up, and the next may be further off than the wait below.
    first.network.wait_for_slot(first.network.slot() + 1)
    first.network.links.cut([first])
    # A start can outlast the slots that the first host has claimed.
    require(signs_soon(first, 3), "the first host signs nothing in the cut")
    second = first.network.add_spare(first).start()
    require(second in race([first, second], seconds), "the second host has signed nothing")


@pytest.mark.seconds(100)
@pytest.mark.parametrize("count", [130, 1000])
def test_a_large_sets_new_host_waits_though_the_peers_have_restarted(network, trigger, count):
    """Four validators have nearly all the stake, and only they run. The control restarts none."""
    net = network(count, *BY_CLOCK, stakes=[*[100_000] * 4, *[1] * count][:count])
    first = net.start(nodes=net[:4])[0]
    require(signs_soon(first, 60), "validator 0 does not sign")
    time.sleep(10)
    for peer in net[1:4] if trigger else []:
        peer.restart()
        time.sleep(5)
    race_a_new_host(first, 35)


@pytest.mark.crowd
@pytest.mark.nightly
@pytest.mark.seconds(400)
def test_so_does_one_among_130_that_all_run(network, trigger):
    """The stakes are equal, and slots take 6 s. The peers restart in groups, as for an upgrade."""
    net = crowd(network, 130, "--slot-ms", 6000, "--schedule", 0, bls=False)
    start_together(net[:])
    net.wait_ready(seconds=240)
    require(signs_soon(net[0], 60), "validator 0 does not sign")
    for group in (net[1 + it :: 4] for it in range(4 * trigger)):
        in_parallel(Node.stop, group)
        start_together(group)
        net.wait_ready(group, seconds=120)
    require(net[0].wait_ready())
    race_a_new_host(net[0], 48)
