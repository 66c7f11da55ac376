"""A follower that has lost its disk links to one upstream a moment before the one that has the
record of its supply."""

import time

import pytest

from regressions.steps import by_clock
from rig import block, happens, require, until


@pytest.mark.bug("L84")
@pytest.mark.parametrize("other", ["was down", "last release"])
def test_a_wiped_follower_waits_for_the_upstream_that_has_its_record(
    network, release, trigger, other
):
    """Its first packets to that upstream are lost. In the control the disk is kept."""
    net = network(4, *by_clock(1000, 500))
    follower = net.add_follower(net[:2])
    if other == "last release":
        net[0].build = release
    net.up(nodes=net.nodes)
    if other == "was down":
        net[0].stop()
    data = block()
    root = follower.supply(data)
    net[3].supply(data)
    follower.kill()
    if trigger:
        follower.disk.wipe()
    if other == "was down":
        net[0].start().wait_ready()
    with net.links.cut([follower], [net[1]]):
        follower.start()
        is_ready = happens(follower.is_ready, 1)
        said = is_ready, follower.custody(root), follower.fetch(root, 0).error
    require(happens(lambda: follower.custody(root), 20), "the supply does not come back")
    assert said[1] != 0, said


@pytest.mark.bug("L84")
@pytest.mark.seconds(30)
def test_a_restored_follower_deletes_nothing_before_it_has_heard_that_upstream(network, trigger):
    """The backup has the block, with an earlier supply that is about to end. In the control no
    packet is lost."""
    net = network(4, *by_clock(100, 150))
    follower = net.add_follower(net[:2])
    net.up(nodes=net.nodes)
    data = block()
    root = follower.supply(data)
    time.sleep(15)
    follower.stop()
    backup = follower.disk.back_up()
    net[0].stop()
    follower.start().wait_ready()
    follower.supply(data)
    supplied_at = time.monotonic()
    follower.kill()
    follower.disk.restore(backup)
    net[0].start().wait_ready()
    with net.links.cut([follower], [net[1]] if trigger else [net[2]]):
        follower.start()
        time.sleep(4)
    until(follower.is_ready, 5, "the follower is not ready")
    time.sleep(3)
    reply = follower.fetch(root, 1000)
    require(time.monotonic() - supplied_at < 14, "the second supply is about to end")
    assert reply, reply
