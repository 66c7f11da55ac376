"""A follower's folder of records, beside an upstream of the last release."""

import shutil
import time

import pytest

from regressions.steps import by_clock
from rig import block, happens, require


def begin(network, release):
    net = network(2, *by_clock(100, 1000))
    follower, guard = net.add_follower(net[:1]), net.sandbox.folder / "guard"
    guard.mkdir()
    net.sandbox.mount("-t", "tmpfs", "-o", "size=1m", "guard", guard)
    net.start(build=release).wait_ready()
    return net, follower, guard


@pytest.mark.bug("K41")
@pytest.mark.open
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
@pytest.mark.open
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
    folder.chmod(0o700)
    follower.wait_ready()
    assert happens(lambda: follower.custody(root), 15)
