"""A feed that lacks blocks says so, and goes on with those that it has."""

import pytest

from regressions.feed.test_feed import blocks_of, feed, publish_in, told_network
from rig import background, block, happens, until
from rig.feeds import FeedReader

SHORT = ("--slot-ms", 50, "--schedule", 0, "--retained-slots", 100)
NAMED = ("--told-slots", "--told-proposers", "--slot-ms", 200)


def publish(net):
    slot, data = net.next_turn(net[0]), block(3000)
    net[0].publish(slot, data)
    return slot, data


def publish_as_named(net, slots):
    for slot in slots:
        net.advance(slot, proposer=net[0])
        net[0].wait_ready().publish(slot, block(3000))


def wait_until_deleted(net, slot):
    def is_gone():
        return all(feed(node)[0]["oldest_slot"] > slot for node in net[:3])

    until(is_gone, 30, "the validators keep the block", pause=0.3)


def follow(node):
    """Returns a function that gives the lines so far."""
    background(FeedReader(node).read, 1000, "raw")
    return lambda: [it["line"] for it in node.record.entries if it["kind"] == "feed"]


def accounts_for(lines, slot):
    outages = [range(it["first_slot"], it["last_slot"] + 1) for it in lines if "first_slot" in it]
    return any(it.get("slot") == slot for it in lines) or any(slot in it for it in outages)


@pytest.mark.nightly
@pytest.mark.wrong_answer
@pytest.mark.seconds(20)
def test_blocks_that_expire_before_a_new_disk_has_caught_up_are_an_outage(network, trigger):
    net = network(4, *SHORT)
    net.up(nodes=net[:3] if trigger else net[:])
    net[3].stop()
    with net.links.cut([net[3]]):
        lines = follow(net[3].start())
        until(lines, 10, "the feed does not start")
        missed, _ = publish(net)
        wait_until_deleted(net, missed)
    net[3].wait_ready()
    last, _ = publish(net)
    until(lambda: accounts_for(lines(), last), 20, "the node lacks the last block")
    assert lines()[0]["oldest_slot"] > missed or accounts_for(lines(), missed)


@pytest.mark.nightly
@pytest.mark.seconds(30)
def test_a_block_that_every_holder_has_lost_holds_up_no_later_one(network, trigger):
    net = told_network(network)
    blocks = publish_in(net, [1, 2, 3])
    for node in net:
        until(lambda: blocks_of(feed(node)) == blocks, 10, "a node lacks blocks")
    [node.stop() for node in net]
    for path in [it for node in net for it in node.disk.damage().glob("*.custody")] * trigger:
        path.write_bytes(path.read_bytes().replace(blocks[1][1][:100], bytes(100)))
    net.start().advance(4)
    lines = follow(net.wait_ready()[1])
    assert happens(lambda: accounts_for(lines(), 3), 20)
    assert accounts_for(lines(), 2)


def archive_with_a_sole_copy(network):
    net = network(4, *SHORT)
    archive = net.add_follower(net[1:3])
    archive.flags += ["--keep-slots", 100_000]
    net.up(nodes=net.nodes)
    slot, data = publish(net)
    until(lambda: blocks_of(feed(archive)), 10, "the archive lacks the block")
    wait_until_deleted(net, slot)
    (root,) = (line["root"] for line in feed(archive) if line["type"] == "block")
    return archive, slot, root, data


@pytest.mark.loss
@pytest.mark.seconds(25)
def test_an_archive_keeps_its_blocks_through_a_wrong_clock(network, trigger):
    archive, slot, root, data = archive_with_a_sole_copy(network)
    archive.stop()
    archive.clock.skew(30 * 86_400 * trigger)
    archive.start()
    happens(lambda: archive.custody(root) == 0, 8)
    archive.stop()
    archive.clock.skew(0)
    assert archive.start().wait_ready().get(root, slot=slot) == data
    assert blocks_of(feed(archive)) == [(slot, data)]


@pytest.mark.loss
@pytest.mark.seconds(20)
def test_an_archive_with_a_sole_copy_is_not_safe_to_wipe(network):
    archive, *_ = archive_with_a_sole_copy(network)
    archive.begin_drain()
    assert not happens(lambda: (archive.drain_status().json or {}).get("safe_to_wipe"), 3)


@pytest.mark.loss
@pytest.mark.seconds(30)
def test_an_archive_keeps_its_blocks_if_one_upstream_shares_its_wrong_clock(network, trigger):
    archive, slot, root, data = archive_with_a_sole_copy(network)
    upstream = archive.network[1]
    upstream.clock.skew(30 * 86_400 * trigger)
    archive.clock.skew(30 * 86_400)
    happens(lambda: archive.custody(root) == 0, 14)
    upstream.clock.skew(0)
    archive.clock.skew(0)
    assert archive.wait_ready().get(root, slot=slot) == data


@pytest.mark.wrong_answer
@pytest.mark.seconds(15)
def test_a_followers_feed_accounts_for_slots_whose_proposers_it_was_not_told(network, trigger):
    net = network(4, *NAMED)
    follower = net.add_follower(net[1:4])
    net.start(nodes=net.nodes)
    publish_as_named(net, [1])
    until(lambda: blocks_of(feed(follower)), 10, "the follower lacks the first block")
    follower.kill()
    publish_as_named(net, range(2, 8))
    if trigger:
        net[1].stop()
    lines = follow(follower.start())
    publish_as_named(net, [8, 9])
    until(lambda: accounts_for(lines(), 9), 30, "the follower lacks the last block")
    assert happens(lambda: accounts_for(lines(), 3), 15)


@pytest.mark.nightly
@pytest.mark.wrong_answer
@pytest.mark.seconds(20)
def test_a_joiners_feed_accounts_for_the_slots_of_the_earlier_set(network, trigger):
    net = network(4, *NAMED).start()
    publish_as_named(net, [1, 2])
    joiner = net.add_validator()
    net.roster.add(epoch := net.epoch(20, [*net[:4], joiner], told_proposers=True))
    net.give(epoch, net[:4])
    joiner.start()
    net.advance(29)
    lines = follow((joiner if trigger else net[1]).wait_ready())
    publish_as_named(net, [30])
    until(lambda: accounts_for(lines(), 30), 30, "the node lacks the last block")
    assert happens(lambda: accounts_for(lines(), 1) and accounts_for(lines(), 2), 15)


@pytest.mark.nightly
@pytest.mark.wrong_answer
@pytest.mark.seconds(30)
def test_a_validators_feed_accounts_for_an_unnamed_slot_that_few_peers_list(network, trigger):
    net = network(4, *NAMED).start()
    net.advance(1, proposer=net[0])
    lines = follow(net.wait_ready()[3])
    net.advance(2, net[:1] if trigger else net[:], proposer=net[0])
    net[0].publish(2, block(3000), wait=None)
    net.advance(3, proposer=net[0])
    net[0].publish(3, block(3000))
    until(lambda: accounts_for(lines(), 3), 30, "the node lacks the last block")
    assert happens(lambda: accounts_for(lines(), 2), 20)
