"""A roster whose new epoch has begun before any operator has installed it."""

import time

import pytest

from regressions.steps import crowd
from rig import block, require
from rig.sandbox import run


def certify_and_install(net, trigger):
    """Returns the slots, roots, bytes and certificates of blocks from before the reload."""
    new = net.roster.copy(net.folder / "new.toml")
    first = net.slot() + (2 if trigger else 12)
    run(net.build, "roster", "change", new.path, "--at-slot", first)
    blocks = []
    for slot in range(net.slot() + 1, net.slot() + 10):
        net.wait_for_slot(slot)
        root = net.proposer(slot).publish(slot, data := block())
        blocks.append((slot, root, data, require(net[0].certificate(root)).json))
    new.copy(net.roster.path)
    for node in net.running:
        node.reload()
    time.sleep(4)
    net.wait_ready()
    print([line for line in net[0].log().splitlines() if "roster" in line or "WARN" in line])
    return blocks


@pytest.mark.wrong_answer
@pytest.mark.parametrize("count", [4, 12])
def test_a_late_reload_denies_no_certified_block(network, trigger, count):
    net = crowd(network, count, "--slot-ms", 1000).up()
    denied = []
    for slot, root, _, certificate in certify_and_install(net, trigger):
        listed, verdict = net[0].slot_blocks(slot), net[0].verify(certificate)
        if listed and root not in [it["root"] for it in listed["blocks"]]:
            denied.append((slot, listed, net[0].header(root).error))
        if verdict.error == "bad_certificate":
            denied.append((slot, verdict))
    assert not denied


@pytest.mark.wrong_answer
def test_an_archive_that_was_away_gets_the_blocks_from_before_a_late_reload(network, trigger):
    net = network(4, "--slot-ms", 1000)
    archive = net.add_follower(net[:3])
    archive.configure(keep_slots=100_000)
    net.up()
    archive.start().wait_ready().stop()
    blocks = certify_and_install(net, trigger)
    archive.start().wait_ready()
    time.sleep(12)
    lines = archive.swell("follow", "--once").stdout
    assert "outage" in lines or not [slot for slot, root, *_ in blocks if root not in lines], lines


@pytest.mark.loss
def test_leavers_hand_over_the_blocks_from_before_a_late_reload(network, trigger):
    """The validators make way for new ones, over a retention late, and leave by the manual."""
    net = crowd(network, 4, "--slot-ms", 300, "--retained-slots", 100, schedule=[3]).up()
    joiners, new = [net.add_validator() for _ in range(4)], net.roster.copy(net.folder / "new.toml")
    first = net.slot() + 110
    new.add(net.epoch(net.slot() + 2 if trigger else first + 20, joiners, schedule=[3]))
    net.wait_for_slot(first)
    blocks = {}
    for _ in range(6):
        slot, data = net.next_turn(net[3]), block()
        blocks[slot] = net[3].publish(slot, data), data
    new.copy(net.roster.path)
    for node in net:
        node.reload()
    net.wait_for_slot(first + 22)
    net.up(nodes=joiners)
    print([joiners[0].get(root, 300)[:12] for root, _ in blocks.values()])
    for node in net:
        done = node.swell("drain", "--timeout", 5)
        print(node, done.stdout)
        if done.returncode:
            return
        node.stop()
        node.disk.wipe()
    answers = {slot: (joiners[0].get(root, 500), data) for slot, (root, data) in blocks.items()}
    require(net.slot() < first + 100, "the blocks have expired")
    assert not {slot: got for slot, (got, data) in answers.items() if got != data}


@pytest.mark.loss
@pytest.mark.parametrize("count", [4, 12])
def test_a_leavers_supply_outlasts_a_late_reload(network, trigger, count):
    """One validator leaves, and the roster is installed over a retention late."""
    net = crowd(network, count, "--slot-ms", 300, "--retained-slots", 100).up()
    leaver, new, first = net[count - 1], net.roster.copy(net.folder / "new.toml"), net.slot() + 110
    begins = net.slot() + 2 if trigger else first + 10
    run(net.build, "roster", "change", new.path, "--at-slot", begins, "--remove", leaver.key)
    net.wait_for_slot(first)
    root = leaver.supply(data := block())
    new.copy(net.roster.path)
    for node in net:
        node.reload()
    net.wait_for_slot(first + 12)
    done = leaver.swell("drain", "--timeout", 5)
    print(done.stdout, leaver.readiness())
    if done.returncode == 0:
        leaver.stop()
        leaver.disk.wipe()
    got = net[0].get(root, 12_000)
    require(net.slot() < first + 100, "the block has expired")
    assert got == data
