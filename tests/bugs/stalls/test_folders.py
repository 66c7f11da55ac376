"""A follower's folder of records, beside an upstream of the last release."""

import os
import shutil
import time

import pytest

from regressions.steps import by_clock
from rig import background, block, happens, require
from rig.sandbox import run


def begin(network, release):
    net = network(2, *by_clock(100, 1000))
    follower, guard = net.add_follower(net[:1]), net.sandbox.folder / "guard"
    guard.mkdir()
    net.sandbox.mount("-t", "tmpfs", "-o", "size=1m", "guard", guard)
    net.start(build=release).wait_ready()
    return net, follower, guard


def fill(folder):
    with open(folder / "junk", "wb") as junk:
        about = os.statvfs(folder)
        os.posix_fallocate(junk.fileno(), 0, about.f_bavail * about.f_bsize)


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
    print("SAID", os.listdir(guard), [it for it in follower.log().splitlines() if "WARN" in it])
    follower.disk.wipe()
    for old in follower.home.glob("supplied-*") if then == "lost" else []:
        shutil.rmtree(old)
    assert follower.start().wait_ready().custody(root)


@pytest.mark.parametrize("callers", [1, 8])
def test_no_supply_is_confirmed_without_its_record(network, release, trigger, callers):
    """The folder's disk is full, and clients keep trying. In the control it has room."""
    net, follower, guard = begin(network, release)
    follower.configure(guard_dir=str(guard))
    follower.start(build=net.build).wait_ready()
    if trigger:
        fill(guard)
    confirmed, end = {}, time.time() + 25

    def keep_supplying():
        data, said = block(2000), []
        while time.time() < end and len(confirmed) < 20:
            said.append((reply := follower.offer_supply(data)).error)
            if reply:
                confirmed[reply.root], data = data, block(2000)
            time.sleep(0.02)
        return len(said), set(said)

    print("SAID", [it.result() for it in [background(keep_supplying) for _ in range(callers)]])
    print("SAID", len(confirmed), follower.readiness())
    for data in confirmed.values():
        net[0].supply(data)
    follower.kill()
    follower.disk.wipe()
    follower.start().wait_ready()
    assert all(map(follower.custody, confirmed))


@pytest.mark.parametrize("away", ["unmounted", "deleted"])
def test_supplies_outlast_a_folder_that_went_under_the_running_node(
    network, release, trigger, away
):
    """The later supply is confirmed after the folder has gone. Only it is asked for."""
    net, follower, guard = begin(network, release)
    follower.configure(guard_dir=str(guard))
    follower.start(build=net.build).wait_ready().supply(block())
    if trigger and away == "unmounted":
        run("umount", "--lazy", guard)
    elif trigger:
        shutil.rmtree(next(guard.glob("supplied-*")))
    root = follower.supply(data := block())
    net[0].supply(data)
    follower.kill()
    follower.disk.wipe()
    assert follower.start().wait_ready().custody(root)


def test_an_earlier_folder_is_read_beside_a_later_one(network, release, trigger):
    """The follower was supplied under the unit, then by hand with `guard_dir` unset, then loses its
    data directory and starts under the unit. In the control it always has `guard_dir`."""
    net, follower, guard = begin(network, release)
    follower.configure(guard_dir=str(guard))
    follower.start(build=net.build).wait_ready().supply(block())
    follower.stop()
    follower.configure(guard_dir=None if trigger else str(guard))
    root = follower.start().wait_ready().supply(data := block())
    net[0].supply(data)
    follower.stop()
    follower.disk.wipe()
    follower.configure(guard_dir=str(guard))
    require(happens(follower.start().is_ready, 30), "it is not ready")
    assert follower.custody(root)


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
    print("SAID", follower.readiness())
    folder.chmod(0o700)
    follower.wait_ready()
    has_it = happens(lambda: follower.custody(root), 15)
    print("SAID", has_it, "after a restart:", follower.restart().wait_ready().custody(root))
    assert has_it
