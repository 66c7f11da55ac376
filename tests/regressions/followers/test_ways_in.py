"""Followers and second links that stay without a way in, long after any fault."""

import time

import pytest

from regressions.operation.test_moves import links_of, move, wait_for_records
from regressions.operation.test_paths import backbone_cut, join_backbone
from regressions.signing.twins import BY_CLOCK
from regressions.steps import crowd, start_together
from rig import happens, until


@pytest.mark.bug("C163")
@pytest.mark.nightly
@pytest.mark.seconds(45)
def test_a_follower_finds_a_relay_of_the_second_tier_that_has_moved(network, trigger):
    """In the control the relay's upstream is a validator."""
    net = network(4, *BY_CLOCK, hosts=True)
    first = net.add_follower(net[1:2])
    relay = net.add_follower([first] if trigger else net[1:2])
    follower = net.add_follower([relay])
    net.up(nodes=net.nodes)
    move(relay)
    relay.wait_ready()
    assert happens(lambda: links_of(follower).get(relay.key) == relay.address, 30)


@pytest.mark.bug("C162")
@pytest.mark.nightly
@pytest.mark.seconds(70)
def test_a_newcomer_to_a_public_network_gets_in_while_relays_have_room(network, trigger):
    """Each validator has two places for strangers, and each follower 128. The control gives the
    validators no number."""
    net = crowd(network, 4, "--slot-ms", 1000, "--public")
    followers = [net.add_follower(net[:3]) for _ in range(10)]
    for node in followers:
        node.flags = list(net[0].flags)
    for node in net:
        node.configure(followers=[], other_followers=2 if trigger else None)
    net.up()
    start_together(followers)
    happens(lambda: all(node.is_ready() for node in followers), 50, pause=1)
    print("sources:", [len(node.status()["sources"]) for node in followers])
    assert not [node for node in followers if not node.is_ready()]


@pytest.mark.bug("C164")
@pytest.mark.nightly
@pytest.mark.seconds(90)
def test_a_follower_finds_a_moved_upstream_that_was_down_for_a_time(network, trigger):
    """The follower starts while its upstream is down. In the control that has not moved."""
    net = network(4, *BY_CLOCK, hosts=True)
    follower = net.add_follower(net[:1])
    net.up()
    if trigger:
        move(net[0])
        wait_for_records(net[1:], 1)
    net[0].stop()
    follower.start()
    time.sleep(40)
    net[0].start().wait_ready()
    began = time.monotonic()
    happens(lambda: links_of(follower).get(net[0].key) == net[0].address, 90)
    assert time.monotonic() - began < 15


@pytest.mark.bug("C164")
@pytest.mark.nightly
@pytest.mark.seconds(120)
def test_a_second_link_that_was_down_at_the_start_is_used_once_it_is_sound(network, trigger):
    """In the control it goes down after the start."""
    net = network(4, *BY_CLOCK, hosts=True)
    join_backbone(net)

    def have_spares():
        return all(node.status()["paths"]["with_spare"] == 3 for node in net)

    if not trigger:
        net.up()
        until(have_spares, 60, "the links have no second paths")
    with backbone_cut(net):
        net.up(nodes=net if trigger else [])
        time.sleep(70)
    began = time.monotonic()
    happens(have_spares, 150)
    assert time.monotonic() - began < 25


@pytest.mark.bug("C163")
@pytest.mark.nightly
@pytest.mark.seconds(30)
def test_the_last_release_ignores_knocks_and_records_that_are_passed_up(network, release):
    """Validator 1 gets both, and is then upgraded."""
    net = network(4, *BY_CLOCK, hosts=True)
    first = net.add_follower(net[1:2])
    relay = net.add_follower([first])
    follower = net.add_follower([relay])
    current, net[1].build = net[1].build, release
    net[1].configure(advertise=[net[1].address, f"{net[2].host.ip}:9"])
    net[2].configure(advertise=[net[2].address, f"{net[1].host.ip}:9"])
    net[3].configure(advertise=[net[3].address, net[1].address])
    net.up(nodes=net.nodes)
    move(relay)
    time.sleep(8)
    assert all(node.is_ready() for node in [*net, first, relay]) and "ban" not in net[1].log()
    net[1].build = current
    net[1].restart()
    assert happens(lambda: links_of(follower).get(relay.key) == relay.address, 30)
