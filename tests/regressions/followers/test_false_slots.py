"""No wrong clock or false slot shortens an archive's term, and a follower comes back from one."""

import time

import pytest

from regressions.followers.archives import ARCHIVE, KEEPS, SHORT, archived_block, lacked
from regressions.steps import by_clock, told, walk
from rig import block, happens, require, until

A_DAY = 86_400


@pytest.mark.bug("L75")
@pytest.mark.seconds(30)
@pytest.mark.parametrize("moment", ["it restarts", "it answers last"])
def test_an_upstream_with_a_right_clock_guards_the_archive(network, trigger, moment):
    """The archive shares a host with one upstream, and that host's clock is a day ahead for some
    seconds. The other upstream has a right clock, as the manual asks. In the control the archive
    hears that one all the time."""
    net = network(4, *by_clock(100, 50), "--schedule", 0)
    near, far = net[1], net[2]
    archive = net.add_follower([near, far])
    archive.flags += KEEPS
    net.up(nodes=net.nodes)
    root, data = archived_block(net, archive)

    for node in (near, archive):
        node.clock.skew(A_DAY)
    time.sleep(3)
    require(archive.custody(root), "the block went while both upstreams were heard")
    if trigger and moment == "it restarts":
        far.restart()
    elif trigger:
        archive.stop()
        with net.links.cut([archive], [far]):
            archive.start()
            time.sleep(0.5)
    time.sleep(3)
    require(near.readiness()["reason"] == "ahead", "the near upstream trusts its clock")
    for node in (near, archive):
        node.clock.skew(0)
    assert archive.restart().wait_ready().get(root, 3000) == data


def false_jump(network, trigger):
    """The chain tells a false slot for 2 s. Its nodes then restart in the right one, as
    docs/embedding.md says. Gives the network, the archive, and a function that runs the chain."""
    net = network(4, "--told-slots", "--schedule", 0, *SHORT)
    archive = net.add_follower(net[1:])
    archive.flags += ARCHIVE
    net.start(nodes=net.nodes).advance(1, list(net))
    net.wait_ready(net.nodes)

    def run_chain(slots, has_blocks=True):
        blocks = {}
        for slot in slots:
            net.advance(slot, list(net))
            if has_blocks and (reply := net[0].insist(slot, block(), 1, wait="dispersed")):
                blocks[slot] = reply.root
            time.sleep(0.1)
        require(blocks or not has_blocks, "no block was certified")
        return blocks

    blocks = run_chain(range(2, 12))
    until(lambda: not lacked(archive, blocks), 20, "the archive gets no live blocks")
    if trigger:
        net.advance(1_000_000, list(net))
        time.sleep(2)
    for node in net:
        node.stop()
    for node in net:
        node.start().advance(12)
    net.wait_ready()
    return net, archive, blocks, run_chain


@pytest.mark.bug("L76")
@pytest.mark.seconds(35)
def test_an_archive_keeps_its_blocks_after_its_upstreams_have_undone_a_false_jump(network, trigger):
    net, archive, blocks, run_chain = false_jump(network, trigger)
    require(not lacked(net[1], blocks), "a validator has lost blocks")
    run_chain(range(12, 220), has_blocks=False)
    archive.restart().wait_ready()
    assert not lacked(archive, blocks), f"gone: {lacked(archive, blocks)}"


@pytest.mark.bug("W210")
@pytest.mark.seconds(20)
def test_a_follower_that_a_false_jump_has_left_ahead_is_not_ready_without_blocks(network, trigger):
    _, follower, _, run_chain = false_jump(network, trigger)
    blocks = run_chain(range(12, 60))
    time.sleep(3)
    slot = max(blocks)
    is_ready, missed = follower.is_ready(), lacked(follower, blocks)
    print(follower.status()["slot"], is_ready, missed, follower.slot_blocks(slot))
    print(follower.header(blocks[slot]), follower.fetch(blocks[slot], slot=slot))
    assert not (is_ready and missed), f"it is ready, and lacks {len(missed)} of {len(blocks)}"


@pytest.mark.bug("W210")
@pytest.mark.seconds(20)
def test_a_follower_comes_back_from_a_false_jump_and_gets_every_block(network, trigger):
    _, follower, blocks, run_chain = false_jump(network, trigger)
    blocks |= run_chain(range(12, 60))
    assert happens(lambda: follower.is_ready() and not lacked(follower, blocks), 20)
    assert follower.status()["slot"] == 59
    for slot, root in blocks.items():
        assert [it["root"] for it in follower.slot_blocks(slot)["blocks"]] == [root]
    fed = follower.swell("follow", "--once").stdout
    assert [slot for slot, root in blocks.items() if root not in fed] == []


@pytest.mark.bug("L78")
@pytest.mark.seconds(35)
def test_three_validators_with_no_weight_cannot_make_an_archive_delete(network, trigger):
    """They have 3 of 403 stakes, and one is an upstream. Their chains tell them a false slot, while
    the archive cannot reach its other two upstreams for some seconds."""
    net = network(7, "--told-slots", "--schedule", 0, *SHORT, stakes=[100] * 4 + [1] * 3)
    archive = net.add_follower([net[0], net[1], net[4]])
    archive.flags += ARCHIVE
    net.start(nodes=net.nodes).advance(1, list(net))
    net.wait_ready(net.nodes)
    root = require(net[0].insist(1, block(), 10, wait="dispersed")).root
    until(lambda: archive.custody(root), 10, "the archive gets no live block")
    with net.links.cut([archive, net[4]], net[:4]):
        if trigger:
            net.advance(1_000_000, net[4:7])
        time.sleep(7)
    for slot in range(2, 180):
        net.advance(slot, net[:4] if trigger else list(net))
        time.sleep(0.1)
    print("the archive's slot:", archive.status()["slot"])
    archive.restart().wait_ready()
    assert archive.fetch(root, slot=1)


@pytest.mark.bug("L76")
@pytest.mark.seconds(30)
def test_a_slow_chains_archive_outlasts_a_false_slot_at_one_upstream(network, trigger):
    """The block has had its running time, so only slots keep it. The archive shares a chain with
    one upstream, and its other upstream is down."""
    net = network(4, *told(100, slot_ms=50), "--schedule", 0)
    archive = net.add_follower(net[2:])
    archive.flags += ["--keep-slots", 150]
    net.up(nodes=net.nodes)
    walk(net, range(1, 3))
    root = require(net[0].insist(2, block(3000), 5, wait="dispersed")).root
    until(lambda: archive.custody(root), 10, "the archive lacks the block")
    walk(net, range(3, 130), pause=0.07)
    net[3].stop()
    if trigger:
        net.advance(1_000_000, [net[2], archive])
    time.sleep(10)
    for node in (net[2], archive):
        node.restart()
    net.advance(130)
    assert archive.wait_ready().custody(root)
