"""A follower must find a named upstream wherever that is now."""

import time

import pytest

from regressions.operation.test_moves import links_of, move, relocate
from rig import happens, until

BY_CLOCK = ("--slot-ms", 500, "--schedule", 0)
PUBLIC = (*BY_CLOCK, "--public")


def has_link(follower, node):
    return links_of(follower).get(node.key) == node.address


def assert_finds(follower, upstream):
    """The manual gives 10 s."""
    is_found = happens(lambda: has_link(follower, upstream), 30, pause=0.2)
    print(f"{is_found=}", follower.readiness(), follower.status()["addresses"]["events"])
    print("an unknown root:", follower.fetch("ab" * 32))
    print(follower.swell("doctor").stdout)
    assert is_found


@pytest.mark.bug("C160")
@pytest.mark.seconds(25)
def test_a_follower_finds_an_upstream_that_is_back_at_its_roster_address(network, trigger):
    """A failback from a spare that advertises does the same."""
    net = network(4, *PUBLIC, hosts=True)
    upstream, follower = net[1], net.add_follower([net[1]])
    net.up(nodes=net.nodes)
    until(lambda: has_link(follower, upstream), 20, "the follower has no upstream")
    home = int(upstream.host.ip.rpartition(".")[2])
    move(upstream)
    until(lambda: has_link(follower, upstream), 30, "the first move is not found")
    upstream.stop()
    relocate(upstream, home)
    if trigger:
        upstream.configure(advertise=[])
    upstream.start().wait_ready()
    assert_finds(follower, upstream)


@pytest.mark.bug("C161")
@pytest.mark.seconds(30)
@pytest.mark.parametrize("is_public", [True, False], ids=["public", "other_followers"])
def test_an_unlisted_follower_finds_an_upstream_that_has_failed_over(network, trigger, is_public):
    """The trigger is that the first host is back as the spare, at the roster's address."""
    net = network(4, *(PUBLIC if is_public else BY_CLOCK), hosts=True)
    first, follower = net[1], net.add_follower([net[1]])
    first.followers.clear()
    first.configure(followers=[], other_followers=8)
    spare = net.add_spare(first)
    spare.configure(advertise=[spare.address])
    net.up()
    spare.start()
    until(lambda: spare.status()["standby"], 20, "the spare does not stand by")
    time.sleep(2)
    first.stop()
    spare.wait_ready()
    if trigger:
        first.start()
        until(lambda: first.status()["standby"], 20, "the first host does not stand by")
    time.sleep(5)
    assert_finds(follower.start(), spare)
