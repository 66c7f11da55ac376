"""What is left after the manual's cure for an epoch that the whole network has missed."""

import time

import pytest

from rig import happens, require, until

from .test_late import certify, denials, last_epoch


def reason(node):
    return (node.readiness().json or {}).get("reason")


@pytest.mark.parametrize("count", [4, 12])
def test_a_spare_does_not_keep_an_epoch_that_its_active_node_refuses(network, trigger, count):
    """In the control the spare is not reloaded with the late file."""
    net = network(count, "--slot-ms", 500, schedule=list(range(count))).up()
    spare = net.add_spare(net[0]).start()
    until(lambda: reason(spare) == "standby", 20, "no standby")
    old, first = net.roster.copy(net.folder / "old.toml"), net.slot() + 2
    blocks = certify(net, range(first, first + 14))
    net.roster.add(net.epoch(first, list(net), schedule=[*range(1, count), 0]))
    for node in [*net, *[spare] * trigger]:
        node.reload()
    until(lambda: all("too late" in it.log() for it in net), 10, "no refusal")
    time.sleep(1)
    old.copy(net.roster.path)
    net.change_roster("--at-slot", net.slot() + 1200)
    time.sleep(1)
    print(
        "RESULT spare",
        reason(spare),
        spare.swell("status", "--wait-ready", 5).returncode,
        spare.log()[-700:],
    )
    print(spare.swell("doctor").stdout)
    net[0].restart()
    time.sleep(3)
    is_served = happens(lambda: spare.is_ready() or net[0].is_ready(), 40)
    print("RESULT", reason(spare), reason(net[0]), list(denials(spare, blocks))[:2])
    assert is_served, (spare.readiness(), net[0].readiness())
    assert not list(denials(spare, blocks))


@pytest.mark.wrong_answer
@pytest.mark.parametrize("count,early", [(4, 1), (12, 4)])
def test_a_late_reload_while_one_validator_is_away(network, trigger, count, early):
    """Some operators were in time. In the control nobody is away."""
    net = network(count, "--slot-ms", 500, schedule=list(range(count))).up()
    first = net.slot() + 6
    old, new = (net.roster.copy(net.folder / name) for name in ("old.toml", "new.toml"))
    new.add(net.epoch(first, list(net), schedule=[*range(1, count), 0]))
    new.copy(net.roster.path)
    [it.reload() for it in net[:early]]
    time.sleep(1)
    old.copy(net.roster.path)
    late = net[early:]
    blocks = require(certify(net, range(first, first + 20), late))
    new.copy(net.roster.path)
    if trigger:
        late[-1].stop()
    time.sleep(8)
    late[0].reload()
    time.sleep(1)
    if trigger:
        old.copy(net.roster.path)
        late[-1].start()
        new.copy(net.roster.path)
    time.sleep(3)
    for node in late[1:]:
        node.reload()
    time.sleep(8)
    print("RESULT", [last_epoch(it) for it in net], [reason(it) for it in net])
    assert not list(denials(late[1], blocks))


def test_an_early_node_comes_back(network):
    net = network(4, "--slot-ms", 200, "--retained-slots", 100, schedule=[0, 1, 2, 3]).up()
    follower = net.add_follower(net[:3])
    follower.flags += ["--trust-upstreams"]
    [it.reload() for it in net]
    follower.start().wait_ready()
    first = net.slot() + 10
    old = net.roster.copy(net.folder / "old.toml")
    net.roster.add(net.epoch(first, list(net), schedule=[1, 2, 3, 0]))
    net[0].reload()
    blocks = certify(net, range(first, first + 25), net[1:])
    [it.reload() for it in net[1:]]
    until(lambda: all("too late" in it.log() for it in net[1:]), 10, "no refusal")
    old.copy(net.roster.path)
    net.change_roster("--at-slot", later := net.slot() + 15)
    net.wait_for_slot(later + 20)
    print("RESULT", [reason(it) for it in net.nodes], list(denials(net[0], blocks))[:2])
    found = list(denials(net[0], blocks)) + list(denials(follower, blocks))
    assert happens(lambda: all(it.is_ready() for it in net.nodes), 40)
    assert not found
