"""Reloads of an epoch that has begun."""

import time

import pytest

from rig import block, require


def last_epoch(node):
    return node.status()["roster"]["epochs"][-1]["first_slot"]


def denials(node, blocks):
    for slot, root, certificate in blocks:
        listed, verified = node.slot_blocks(slot), node.verify(certificate)
        is_omitted = listed and root not in [it["root"] for it in listed["blocks"]]
        if is_omitted or verified.error == "bad_certificate":
            yield slot, str(listed)[:130], verified.error


def certify(net, slots, among=None):
    blocks = []
    for slot in slots:
        net.reach(slot)
        node = net.proposer(slot)
        if among is not None and node not in among:
            continue
        if (reply := node.offer(slot, block(1000), wait="dispersed")) and (
            certificate := node.certificate(reply.root)
        ):
            blocks.append((slot, reply.root, certificate.json))
    return blocks


@pytest.mark.wrong_answer
@pytest.mark.parametrize("slot_ms,late,told", [(6000, 1, 0), (100, 15, 0), (1000, 1, 1)])
def test_a_reload_just_after_the_first_slot(network, trigger, slot_ms, late, told):
    net = network(4, "--slot-ms", slot_ms, *["--told-slots"] * told, schedule=[0, 1, 2, 3]).start()
    if told:
        net.advance(1)
    net.wait_ready()
    first = (1 if told else net.slot()) + max(2, 3000 // slot_ms)
    new = net.roster.copy(net.folder / "new.toml")
    new.add(net.epoch(first + (0 if trigger else 500), list(net), schedule=[1, 2, 3, 0]))
    blocks = require(certify(net, range(first, first + late + 1)))
    new.copy(net.roster.path)
    for node in net:
        node.reload()
    time.sleep(2)
    if told:
        net.advance(first + late + 1)
    print([last_epoch(it) for it in net], first, len(blocks))
    time.sleep(6)
    assert not list(denials(net.wait_ready()[0], blocks))


@pytest.mark.wrong_answer
@pytest.mark.parametrize(
    "count,early,down",
    [(4, 1, 0), (6, 2, 0), (12, 4, 0), (12, 3, 1), (12, 5, 0), (4, 0, 1), (4, 0, 2)],
)
def test_some_in_time(network, trigger, count, early, down):
    net = network(count, "--slot-ms", 500, schedule=list(range(count))).up()
    first = net.slot() + 6
    old = net.roster.copy(net.folder / "old.toml")
    new = net.roster.copy(net.folder / "new.toml")
    new.add(net.epoch(first, list(net), schedule=[*range(1, count), 0]))
    new.copy(net.roster.path)
    for node in net[:early]:
        node.reload()
    time.sleep(1)
    old.copy(net.roster.path)
    late = net[early : count - down]
    if down < 2:
        [it.stop() for it in net[count - down :]]
    blocks = certify(net, range(first, first + 20), late)
    if down == 2:
        [it.stop() for it in net[count - down :]]
        time.sleep(4)
    print("READY", [(it.readiness().json or {}).get("reason") for it in net.running])
    new.copy(net.roster.path)
    for node in late:
        node.reload()
        time.sleep(0.3)
    time.sleep(5)
    print(
        "RESULT",
        count,
        early,
        down,
        [last_epoch(it) for it in net.running],
        len(blocks),
        [(it.readiness().json or {}).get("reason") for it in net.running],
    )
    assert not list(denials(late[0], blocks))


@pytest.mark.parametrize("all_late", [False, True])
@pytest.mark.parametrize("told", [0, 1])
def test_other_roles(network, all_late, told):
    net = network(4, "--slot-ms", 300, *["--told-slots"] * told)
    one, three = net.add_follower(net[:1]), net.add_follower(net[:3])
    tier = net.add_follower([one])
    archive = net.add_follower(net[2:])
    archive.flags += ["--keep-slots", 10000]
    spare = net.add_spare(net[0])
    roles = dict(one=one, three=three, tier=tier, archive=archive, spare=spare, val=net[3])
    net.start(nodes=[*net, one, three, tier, archive])
    if told:
        net.advance(1)
    net.wait_ready(net.running)
    spare.start()
    time.sleep(2)
    now = 1 if told else net.slot()
    first = now + 8
    net.roster.add(net.epoch(first, list(net)))
    for node in [] if all_late else net[:3]:
        node.reload()
    time.sleep(1)
    for slot in range(now + 1, first + 30):
        net.reach(slot)
        time.sleep(0.2 * told)
    print("BEFORE", {k: (it.readiness().json or {}).get("reason") for k, it in roles.items()})
    for name in ["tier", "three", "archive", "one", "spare", "val"]:
        roles[name].reload()
        time.sleep(0.7)
    time.sleep(2)
    print(
        "RESULT",
        all_late,
        told,
        {k: (last_epoch(it), (it.readiness().json or {}).get("reason")) for k, it in roles.items()},
    )
    assert all(last_epoch(it) == (0 if all_late else first) for it in roles.values())
