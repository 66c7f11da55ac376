"""An operator at each of two parted sites takes the other for dead, and promotes its own host."""

import time

import pytest

from regressions.signing.test_twins_at_two_sites import return_behind_the_partition, two_sites
from regressions.signing.twins import GRANT_WAIT_S, promote, race


@pytest.mark.second_signature
@pytest.mark.seconds(100)
@pytest.mark.bug("S400")
@pytest.mark.parametrize("guard", ["peers", "etcd"])
def test_a_returning_host_that_is_promoted_too_signs_no_slot_of_its_spare(network, guard, trigger):
    """The first site stops while its two spares are down, so it hands nothing over. The spares are
    promoted. In the control the host that returns is not."""
    net, spares = two_sites(network, guard)
    site = [net[2], net[1], net[0]]
    for spare in spares:
        spare.kill()
    time.sleep(4)
    for node in site:
        node.stop()
    return_behind_the_partition(net, site, spares, restarted=spares)
    if trigger:
        promote(net[0])
    race([net[0], spares[0]], GRANT_WAIT_S)
