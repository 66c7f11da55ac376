"""Until a node notices a cut, it says that it lacks what was certified beyond it, and no more."""

import time

import pytest

from regressions.answers.asking import Certified, by_clock, cut_off
from rig import happens

pytestmark = pytest.mark.seconds(40)


def drop_long_packets(net, to, but_from=None):
    """Pings and acknowledgements still pass, and no header does."""
    sender = f"udp sport != {but_from.port}" if but_from else ""
    return net.links.drop(*(f"udp dport {it.port} {sender} meta length > 150" for it in to))


@pytest.mark.parametrize(
    ("count", "behind_nat", "side", "rounds"),
    [
        pytest.param(4, (), [3], 3, marks=pytest.mark.bug("W172"), id="alone"),
        pytest.param(8, range(4, 8), [2, 3, 7], 10, marks=pytest.mark.bug("W178"), id="behind_nat"),
    ],
)
@pytest.mark.seconds(90)
def test_a_node_is_asked_just_after_a_cut(network, count, behind_nat, side, rounds):
    net = by_clock(network, count, behind_nat=behind_nat).up()
    side = [net[it] for it in side]
    Certified(net[0])
    for _ in range(rounds):
        slot = net.next_turn(net[0])
        with cut_off(net, side):
            certified = Certified(net[0], slot)
            certified.watch(side, 0)
        certified.assert_known(side, 20)
        assert all(it.certificate(certified.root, timeout_ms=12_000) for it in side)
        time.sleep(3)
        net.wait_ready()
    with cut_off(net, side):
        certified = Certified(net[0])
        time.sleep(5)
        for node in side:
            certified.assert_refused(node)


@pytest.mark.bug("W164")
def test_a_validator_and_a_follower_get_only_short_packets(network, trigger):
    net = by_clock(network, 4, slot_ms=500)
    deaf = [net[3], net.add_follower(net[1:3])]
    net.up(nodes=net.nodes)
    Certified(net[0]).assert_known(deaf)
    if trigger:
        drop_long_packets(net, deaf)
    blocks, end = [], time.monotonic() + 20
    while time.monotonic() < end:
        blocks.append(Certified(net[0]))
        blocks[len(blocks) // 2].watch(deaf, 0)
    net.links.heal()
    time.sleep(12)
    for certified in blocks:
        certified.assert_known(deaf, 0)


@pytest.mark.bug("W186")
def test_the_same_bytes_are_certified_again_while_a_node_gets_only_short_packets(network, trigger):
    net = by_clock(network, 4).up()
    older = Certified(net[0])
    older.assert_known(net[:])
    if trigger:
        drop_long_packets(net, [net[3]])
    net.reach(net.slot() + 2)
    later = Certified(net[0], data=older.data)
    later.watch([net[3]], 10)
    assert net[3].header(older.root, slot=older.slot)["slot"] == older.slot
    net.links.heal()
    later.assert_known([net[3]], 20)
    assert net[3].header(older.root, slot=older.slot)["slot"] == older.slot


@pytest.mark.bug("W191")
def test_a_followers_upstream_gets_only_short_packets(network, trigger):
    net = by_clock(network, 4)
    follower = net.add_follower([net[3]])
    net.up(nodes=net.nodes)
    time.sleep(2)
    if trigger:
        drop_long_packets(net, [net[3]], but_from=follower)
    net.reach(net.slot() + 1)
    certified = Certified(net[0])
    certified.watch([net[3], follower], 9)
    net.links.heal()
    certified.assert_known([net[3], follower], 20)
    assert happens(lambda: follower.get(certified.root) == certified.data, 12)


@pytest.mark.bug("W136")
def test_behind_nat_only_a_liars_link_is_left(network, liar, trigger):
    """The liar's list is empty. It relays none, so the node cannot catch up, and must say so."""
    net = by_clock(network, 7, slot_ms=200, behind_nat=range(3, 7))
    honest, node = [net[0], *net[2:]], net[6]
    net.start(nodes=honest)
    liar([net[1]], 100, victims=[net[0], net[2]])
    net.wait_ready(honest)
    time.sleep(12)
    if trigger:
        net.links.cut([node], honest)
    time.sleep(3)
    certified, end = Certified(net[0]), time.monotonic() + 11
    while trigger and time.monotonic() < end:
        certified.assert_refused(node)
        time.sleep(0.5)
    net.links.heal()
    certified.assert_known(honest, 20)


@pytest.mark.bug("W200")
@pytest.mark.nightly
@pytest.mark.seconds(120)
def test_a_quarter_of_a_large_set_is_asked_just_after_a_cut(network):
    net = by_clock(network, 130, slot_ms=2000).start().wait_ready(seconds=120)
    side = net[-33:]
    Certified(net[0])
    for _ in range(3):
        time.sleep(5)
        net.wait_ready()
        slot = net.next_turn(net[0])
        with cut_off(net, side):
            certified = Certified(net[0], slot)
            certified.watch(side, 0)
        certified.assert_known(side, 30)
