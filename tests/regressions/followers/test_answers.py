"""What a follower says, and how soon, while its upstreams are down, cut off or behind."""

import time

import pytest

from regressions.answers.asking import Certified, ending
from regressions.chains import ONE_PROPOSER, denials, header_slot, listed, settled
from regressions.steps import DENIALS, certify_one, crowd, on_hosts, told, walk
from rig import background, block, in_parallel, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(60)]
BY_CLOCK = ("--slot-ms", 1000, "--schedule", 0)
NO_ROOT = "ab" * 32


def follow(net, *upstreams):
    for node in upstreams:
        node.flags += [] if "--other-followers" in node.flags else ["--other-followers", 4]
    return net.add_follower(upstreams)


@pytest.mark.bug("W94")
def test_one_upstream_is_cut_off_while_the_other_refills(network, trigger):
    net = crowd(network, 7, *BY_CLOCK)
    follower = follow(net, net[1], net[6])
    net.up()
    if trigger:
        net.links.partition(net[5:], net[:5])
        time.sleep(4)
    blocks = [Certified(net[0], data=block(250_000)) for _ in range(20)]
    net[1].kill()
    net[1].disk.wipe_host()
    net[1].flags[net[1].flags.index("--max-down-mbps") + 1] = 1
    net.start(nodes=[net[1], follower])
    for _ in range(10):
        time.sleep(3)
        for it in blocks:
            assert follower.header(it.root).status != 404 and listed(follower, it.slot) != []


@pytest.mark.bug("W93")
def test_behind_a_leaver_it_learns_each_certified_block(network, trigger):
    """It hears of blocks only from lists, so it may lack one for a moment, and say `unheard`."""
    net = crowd(network, 5, "--slot-ms", 200, "--schedule", 0)
    net.roster.add(net.epoch(30, net[: 4 if trigger else 5], schedule=[0]))
    mixed, first = follow(net, net[3], net[4]), follow(net, net[4])
    followers, blocks = [mixed, follow(net, first)], []
    net.start(nodes=net.nodes).wait_for_slot(60)
    net[3].kill()
    time.sleep(6)
    net.wait_ready([net[0], first, *followers])
    for _ in range(40):
        blocks.append(Certified(net[0]))
        if len(blocks) > 4:
            blocks[-5].watch(followers, 0)
    for it in blocks:
        it.assert_known(followers)


@pytest.mark.bug("C131")
def test_an_unready_upstream_does_not_slow_its_denials(network, trigger):
    net = crowd(network, 4, *BY_CLOCK)
    follower = follow(net, net[1], net[3])
    Certified(net.up(nodes=net.nodes)[0])
    net[3].kill()
    net[3].disk.wipe_host()
    net.links.partition(net[3:], net[:3])
    if trigger:
        net[3].start()
    time.sleep(10)
    follower.wait_ready()
    for _ in range(3):
        paths = [
            f"/v1/blocks/{NO_ROOT}/header",
            f"/v1/blocks/{NO_ROOT}/certificate?timeout_ms=1000",
            f"/v1/slots/{net.slot() - 1}/blocks",
        ]
        replies = in_parallel(follower.call, paths)
    assert all(it.status in (200, 404) and it.seconds < 3 for it in replies), replies


@pytest.mark.bug("C89")
def test_a_validator_that_is_a_quorum_and_its_follower_give_headers_alone(network, trigger):
    net = crowd(network, 3, *BY_CLOCK, stakes=[70, 15, 15])
    net[0].configure(guard="local")  # No other guard signs with no voter.
    follower = follow(net, net[0])
    for node in net.up(nodes=net.nodes)[1 : 3 if trigger else 2]:
        node.kill()
    time.sleep(8)
    root = net[0].publish(net.next_turn(net[0]), block(2000), wait=None)
    for pause in (0, 8, 8, 8):
        time.sleep(pause)
        for node in (net[0], follower):
            require(node.fetch(root, 12_000))
            assert node.header(root), node


@pytest.mark.bug("M32")
def test_its_reader_keeps_up_with_30_percent_offline(network, trigger):
    net, silent = crowd(network, 10, "--slot-ms", 500, schedule=list(range(10))), (2, 5, 8)
    follower = follow(net, net[0])
    net.up(nodes=net.nodes)
    for number in silent if trigger else ():
        net[number].kill()
    slots = range(net.slot() + 30, net.slot() + 80)

    def lag(node):
        for slot in slots:
            ending(node, slot, 30_000)
        return time.time() - net.genesis - slot * net.slot_s

    readers = [background(lag, it) for it in (net[1], follower)]
    for slot in slots:
        net.wait_for_slot(slot)
        if slot % 10 not in silent:
            net[slot % 10].offer(slot, block(2000))
    assert max(it.result() for it in readers) < 12


@pytest.mark.bug("W125")
def test_with_a_roster_that_begins_at_the_new_set_it_denies_no_leavers_block(network, trigger):
    net = on_hosts(network, 5, *ONE_PROPOSER).up()
    net.give(four := net.epoch(5, net[1:], schedule=[0]))
    walk(net, [1, 2], pause=0.2)
    root = net[0].publish(2, block(100_000))
    walk(net, range(3, 20), pause=0.2)
    follower, newer = follow(net, net[1]), net.roster.copy(net.folder / "newer.toml")
    newer.set(epoch=[four] if trigger else [*newer["epoch"], four])
    follower.start("--roster", newer.path).advance(19)
    settled(follower, lacks_set=trigger)
    time.sleep(5)
    require(not denials(net[1], 2, root), "its upstream denies the block")
    assert not denials(follower, 2, root)


@pytest.mark.bug("W110")
def test_it_denies_no_block_that_its_ready_upstream_has_yet_to_fetch(network, trigger):
    net = on_hosts(network, 4, "--slot-ms", 500, "--schedule", 0).up()
    upstream, follower = net[3], follow(net, net[3]).start().wait_ready()
    Certified(net[0], data=block(100_000))
    time.sleep(3)
    upstream.kill()
    time.sleep(8)
    blocks = [Certified(net[0], data=block(2_000_000)) for _ in range(24)]
    upstream.host.cap(down_mbps=10 if trigger else 50, queue_ms=100)
    net.wait_ready([upstream.start(), follower], 90)
    time.sleep(1)
    require(not denials(net[1], blocks[0].slot, blocks[0].root), "a validator denies a block")
    assert not any(said := in_parallel(lambda it: denials(follower, it.slot, it.root), blocks)), (
        said
    )


@pytest.mark.bug("W148")
@pytest.mark.parametrize("role", ["follower", "validator"])
def test_a_node_that_returns_after_a_lowered_retention_knows_an_owed_block(network, trigger, role):
    """The follower has an upstream down. The validator returns within the lower retention."""
    net, places = network(4, *told(1000, 50)), ("--other-followers", 1)
    net.up(*places)
    away = net[3] if role == "validator" else net.add_follower(net[:]).start()
    walk(net, range(1, 10))
    away.wait_ready().stop()
    root = certify_one(net, range(10, 30))
    slot = net[0].status()["slot"]
    lowered = 40 if role == "validator" and trigger else 200
    walk(net, range(30, lowered))
    net.roster.set(retained_slots=100)
    for node in net.running:
        node.stop()
    net.start(*places, nodes=net[: 3 if role == "validator" or trigger else 4])
    walk(net, range(lowered, lowered + 30))
    away.start()
    walk(net, range(lowered + 30, 440))
    said = [header_slot(away.wait_ready(), root), listed(away, slot), ending(away, slot, 2000)]
    assert not [it for it in said if it in DENIALS], said
