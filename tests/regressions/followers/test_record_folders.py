"""A follower's folder of records, beside an upstream of the last release."""

import shutil

import pytest

from regressions.steps import by_clock
from rig import block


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
