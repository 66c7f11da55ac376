"""The folder in which a follower keeps the records that no upstream keeps."""

import os
import time

import pytest

from regressions.steps import by_clock, told
from rig import block, happens
from rig.sandbox import run

# Root without these rights is bound by the modes of files.
PLAIN_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"]


def begin(network, release, flags):
    net = network(2, *flags)
    follower = net.add_follower(net[:1])
    guard = net.sandbox.folder / "guard"
    guard.mkdir()
    net.sandbox.mount("-t", "tmpfs", "-o", "size=1m", "guard", guard)
    follower.configure(guard_dir=str(guard))
    follower.prefix = PLAIN_USER
    net.start(build=release)
    follower.start(build=net.build).wait_ready()
    return net, follower, guard


def say(label, follower):
    reply = follower.offer_supply(block(10_000))
    absent = follower.get("ab" * 32, 500)
    print("SAID", label, reply, round(reply.seconds, 1), follower.readiness(), absent)
    return reply


@pytest.mark.parametrize("fault", ["full", "read-only", "foreign", "foreign parent", "a file"])
def test_a_faulty_folder(network, release, fault):
    net, follower, guard = begin(network, release, by_clock(100, 1000))
    if fault.startswith("foreign"):
        follower.supply(block())
    follower.stop()
    if fault == "full":
        with open(guard / "junk", "wb") as junk:
            os.posix_fallocate(junk.fileno(), 0, 1 << 20)
    elif fault == "read-only":
        run("mount", "-o", "remount,ro", guard)
    elif fault == "a file":
        (guard / "file").touch()
        follower.configure(guard_dir=str(guard / "file"))
    else:
        for path in guard.glob("supplied-*") if fault == "foreign" else [guard]:
            run("chown", "-R", "7400", path)
            path.chmod(0o700)
    follower.start()
    print("SAID", fault, "ready", happens(follower.is_ready, 15))
    say(f"{fault}: old upstream", follower)
    say(f"{fault}: old upstream", follower)
    for node in net:
        node.restart(build=net.build)
    time.sleep(10)
    last = say(f"{fault}: new upstream", follower)
    print(
        "SAID",
        fault,
        [it[-330:] for it in follower.log().splitlines() if "WARN" in it or "ERROR" in it][-3:],
    )
    assert last and follower.is_ready()


@pytest.mark.parametrize("upstream", ["old", "no place"])
@pytest.mark.parametrize("mode", ["clock", "told", "told fast"])
def test_supplies_outlast_two_wipes(network, release, mode, upstream):
    flags = by_clock(600, 100) if mode == "clock" else told(100, 600)
    net = network(4, *flags, "--public")
    follower = net.add_follower(net[:1])
    if upstream == "no place":
        net[0].configure(followers=[], other_followers=0)
    net.start(build=release if upstream == "old" else net.build)
    follower.start(build=net.build)
    slot = 1000

    def tell():
        nonlocal slot
        slot += 150 if mode == "told fast" else 1
        if mode != "clock":
            net.advance(slot)

    tell()
    net.wait_ready(net.nodes)
    data, lone = block(50_000), block(50_000)
    root, lone_root = follower.supply(data), follower.supply(lone)
    net[0].supply(data)
    said = []
    for _ in range(2):
        follower.kill()
        follower.disk.wipe()
        follower.start()
        tell()
        began = time.time()
        is_ready = happens(follower.is_ready, 25)
        said.append(
            (
                is_ready,
                round(time.time() - began),
                follower.custody(root),
                follower.custody(lone_root),
                follower.get(lone_root, 200),
            )
        )
    print("SAID", mode, upstream, said, follower.readiness())
    assert all(it[0] and it[2] != 0 for it in said)


@pytest.mark.parametrize("then", ["service", "by hand"])
@pytest.mark.parametrize("first", ["service", "by hand"])
def test_the_folder_is_found_however_the_follower_is_started(network, release, first, then):
    """A validator reads its second guard file in all of these places."""
    net = network(2, *by_clock(100, 1000))
    follower, guard = net.add_follower(net[:1]), net.sandbox.folder / "swell-guard"
    state = net.sandbox.folder / "swell"
    guard.mkdir()
    follower.configure(data_dir=str(state))
    follower.disk.path = state
    environments = {"service": {"STATE_DIRECTORY": f"{state}:{guard}"}, "by hand": {}}
    net.start(build=release)
    follower.environment = environments[first]
    root = follower.start(build=net.build).wait_ready().supply(data := block())
    net[0].wait_ready().supply(data)
    follower.stop()
    follower.disk.wipe()
    follower.environment = environments[then]
    assert follower.start().wait_ready().custody(root)


def test_a_full_folder_costs_nothing_beside_upstreams_that_keep_records(network, trigger):
    """One supply comes while the upstream restarts. In the control the folder has room."""
    net, follower, guard = begin(network, None, by_clock(100, 1000))
    if trigger:
        with open(guard / "junk", "wb") as junk:
            os.posix_fallocate(junk.fileno(), 0, 1 << 20)
    net[0].stop()
    time.sleep(1)
    follower.offer_supply(block())
    net[0].start().wait_ready()
    is_ready = happens(follower.is_ready, 25)
    say("full", follower)
    assert is_ready
