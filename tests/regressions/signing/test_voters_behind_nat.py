"""In a large set, validators with no address must not stop a key when they hold the stake."""

import pytest

from regressions.signing.twins import BY_CLOCK, signs_soon

pytestmark = pytest.mark.bug("C178")


def test_a_large_set_signs_with_half_of_its_open_validators_down(network, trigger):
    """Ten have nearly all the stake, and eight of them run. Four have addresses, of which two are
    down. In the control one is."""
    net = network(130, *BY_CLOCK, stakes=[*[100_000] * 10, *[1] * 120], bls=False)
    net.hide(net[4:])
    net.start(nodes=[*net[: 2 if trigger else 3], *net[4:10]])
    assert signs_soon(net[0], 25)


def test_a_large_set_signs_with_rich_validators_behind_nat(network, trigger):
    """Five have nearly all the stake, and only they run. Two have no address."""
    stakes = [*[100_000] * 5, *[1] * 125]
    net = network(130, *BY_CLOCK, stakes=stakes, behind_nat=(3, 4) if trigger else (), bls=False)
    net.start(nodes=net[:5])
    assert signs_soon(net[0], 25)
