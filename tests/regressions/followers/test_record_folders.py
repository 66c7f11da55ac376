"""A follower's folder of records. Upstreams of the last release keep none."""

import shutil
import time

import pytest

from regressions.steps import by_clock, restart
from rig import block, require


def begin(network, release):
    net = network(2, *by_clock(100, 1000))
    follower, guard = net.add_follower(net[:1]), net.sandbox.folder / "guard"
    guard.mkdir()
    net.sandbox.mount("-t", "tmpfs", "-o", "size=1m", "guard", guard)
    net.start(build=release).wait_ready()
    return net, follower, guard


@pytest.mark.bug("K41")
@pytest.mark.parametrize("then", ["read-only", "lost"])
def test_guard_dir_is_heeded_after_a_supply_without_it(network, release, trigger, then):
    """The first supply makes a folder beside the key. The operator then sets `guard_dir`. The
    key's folder is read-only from then on, as under the unit, or is lost with the data directory.
    In the control there is no first supply."""
    net, follower, guard = begin(network, release)
    follower.start(build=net.build).wait_ready()
    if trigger:
        follower.supply(block())
        require(list(follower.home.glob("supplied-*")), "it has made no folder")
    follower.stop()
    follower.configure(guard_dir=str(guard))
    for old in follower.home.glob("supplied-*") if then == "read-only" else []:
        net.sandbox.mount("--bind", "-o", "ro", old, old)
    root = follower.start().wait_ready().supply(data := block())
    net[0].supply(data)
    follower.stop()
    follower.disk.wipe()
    for old in follower.home.glob("supplied-*") if then == "lost" else []:
        shutil.rmtree(old)
    assert follower.start().wait_ready().custody(root)


@pytest.mark.bug("K42")
def test_a_folder_that_is_read_late_restores_its_supplies(network, release, trigger):
    """A wiped follower may not open its folder for some seconds. In the control it may."""
    net, follower, guard = begin(network, release)
    follower.configure(guard_dir=str(guard))
    follower.prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"]
    root = follower.start(build=net.build).wait_ready().supply(data := block())
    net[0].supply(data)
    follower.stop()
    follower.disk.wipe()
    (folder,) = guard.glob("supplied-*")
    if trigger:
        folder.chmod(0)
    follower.start()
    time.sleep(4)
    assert follower.custody(root) != 0
    folder.chmod(0o700)
    assert follower.wait_ready().custody(root)


@pytest.mark.bug("K420")
def test_no_supply_is_confirmed_that_nothing_outside_the_directory_records(
    network, release, trigger
):
    """The follower may not write to its `guard_dir`. In the control it may."""
    net, follower, guard = begin(network, release)
    follower.configure(guard_dir=str(guard))
    if trigger:
        net.sandbox.mount("--bind", "-o", "ro", guard, guard)
    reply = follower.start(build=net.build).wait_ready().offer_supply(data := block())
    require(reply or (trigger and reply["reason"] == "unrecorded"), f"another refusal: {reply}")
    net[0].supply(data)
    follower.kill()
    follower.disk.wipe()
    assert not reply or follower.start().wait_ready().custody(reply.root)


@pytest.mark.bug("K421")
def test_a_supply_outlasts_a_wipe_of_the_follower_and_of_its_upstream(network, trigger):
    """In the control the upstream keeps its disk, and so the record."""
    net = network(4, *by_clock(100, 1000))
    follower = net.add_follower(net[:1])
    net.up(nodes=net.nodes)
    root = follower.supply(data := block())
    net[1].supply(data)
    restart(net, [follower, net[0]], wiped=[follower, net[0]] if trigger else [follower])
    assert follower.wait_ready().custody(root)


@pytest.mark.bug("K421")
@pytest.mark.seconds(25)
def test_a_supply_that_expires_while_its_follower_is_down_stays_expired(network, trigger):
    """In the control the follower keeps its disk."""
    net = network(4, *by_clock(100, 100))
    follower = net.add_follower(net[:1])
    net.up(nodes=net.nodes)
    follower.supply(block())
    follower.stop()
    net.wait_for_slot(net.slot() + 170)
    if trigger:
        follower.disk.wipe()
    assert not follower.start().wait_ready().status().get("unobtainable_roots")
