"""*Expired* answers only a get that names a slot which is past. Any other get says *missing*."""

import time

import pytest

from regressions.answers.asking import Certified, by_clock, cut_off, ending
from rig import Fault, block, happens, until

pytestmark = pytest.mark.seconds(45)
SHORT = ("--slot-ms", 100, "--retained-slots", 100, "--schedule", 0)


def gets(node, root, *slots):
    return [node.get(root, 300, slot=slot) for slot in slots]


def assert_expired(node, root, slot):
    assert happens(lambda: gets(node, root, slot, None) == ["expired", "missing"], 5), node


def outlived_by_told_slots(net):
    """A block of slot 1, which every node has deleted by slot 199."""
    net.start().advance(1)
    old = Certified(net[0].wait_ready(), 1, block(100_000))
    for slot in range(2, 200):
        net.advance(slot)
        if slot % 10 == 0:
            Certified(net[0], slot)
        time.sleep(0.07)
    assert_expired(net[3], old.root, 1)
    return old


@pytest.mark.bug("W44")
def test_old_bytes_are_certified_again_and_the_only_signer_in_reach_refills(network, trigger):
    net = network(4, "--told-slots", *SHORT, stakes=[1, 2, 2, 5])
    old = outlived_by_told_slots(net)
    net[3].stop()
    net.advance(200)
    again = Certified(net[0], 200, old.data)
    time.sleep(1)
    net[1].kill()
    if trigger:
        net[1].disk.wipe()
    with net[0].paused(), net[2].paused():
        net.start(nodes=net[1::2]).advance(200, net[1::2])
        assert not happens(lambda: "expired" in gets(net[3], old.root, None, 200), 20)
        again.watch([net[3]], 0)
    assert happens(lambda: net[3].get(old.root) == old.data, 20)


@pytest.mark.bug("W188")
def test_old_bytes_are_published_again_by_a_proposer_that_is_cut_off(network):
    net = network(4, "--told-slots", *SHORT)
    old = outlived_by_told_slots(net)
    net.advance(200)
    with cut_off(net, [net[0]]):
        net[0].publish(200, old.data, wait=None)
        for _ in range(8):
            assert gets(net[3], old.root, None, 200) == ["missing", "missing"]
    assert happens(lambda: net[3].get(old.root) == old.data, 20)


@pytest.mark.bug("W44")
def test_old_bytes_are_supplied_again_and_their_holder_is_down(network, trigger):
    net = network(4, "--slot-ms", 150, "--retained-slots", 100, "--schedule", 0).up()
    old = Certified(net[0], data=block(50_000))
    time.sleep(25)
    slot = net.slot()
    net[3].supply(old.data)
    if trigger:
        net[3].kill()
    assert "expired" not in gets(net[1], old.root, None, slot)
    if trigger:
        net[3].start()
    assert net[1].get(old.root, 12_000) == old.data


def outlived_supply(net, while_kept=lambda: None):
    """The root and the slot of a supply at node 0, which has deleted it."""
    net.up().wait_for_slot(10)
    slot, root = net.slot(), net[0].supply(block(500_000))
    time.sleep(2)
    while_kept()
    until(lambda: not net[0].disk.segments(), 60, "the block did not expire")
    return root, slot


@pytest.mark.bug("W57")
def test_a_block_expires_while_the_disk_is_full(network, trigger):
    net = network(4, *SHORT)
    node = net[0]
    node.disk.mount(16)
    root, slot = outlived_supply(net, lambda: node.disk.fill(0 if trigger else None))
    node.disk.fill(None)
    node.supply(block(1000))
    time.sleep(3)
    assert_expired(node, root, slot)
    node.restart().wait_ready()
    assert gets(node, root, slot, None) == ["expired", "missing"]


@pytest.mark.bug("W57")
def test_the_file_of_deleted_roots_is_unreadable_at_a_start(network, trigger):
    net = network(4, *SHORT)
    node, (root, slot) = net[0], outlived_supply(net)
    assert_expired(node, root, slot)
    node.stop()
    node.disk.fail(Fault.READS if trigger else 0, "deleted")
    is_up = node.try_start()
    time.sleep(1)
    node.disk.mend()
    if not is_up:
        node.start()
    assert happens(node.is_ready, 10)
    assert gets(node, root, slot, None) == ["expired", "missing"]


@pytest.mark.bug("W184")
def test_a_peer_returns_with_the_record_of_a_supply_that_has_expired(network, trigger):
    net = network(4, "--slot-ms", 250, "--retained-slots", 100)
    owner, keeper = net[:2]
    root, slot = outlived_supply(net, keeper.stop if trigger else lambda: None)
    assert_expired(owner, root, slot)
    if trigger:
        keeper.start().wait_ready()
    owner.restart()
    answers, end = [], time.monotonic() + 16
    while time.monotonic() < end:
        answers.append(owner.get(root, 1000, slot=slot))
    assert "missing" not in answers and answers[-1] == "expired", answers


@pytest.mark.bug("W67")
def test_deleted_slots_stay_expired_after_the_retention_is_raised(network, trigger):
    net = by_clock(network, 4, slot_ms=100)
    net.roster.set(retained_slots=100)
    net.up()
    old = [Certified(net[0], data=block(100_000)) for _ in range(30)][10]
    net.reach(old.slot + 200)

    def answers():
        get = net[1].get(old.root, slot=old.slot)
        return [net[1].slot_blocks(old.slot).error, ending(net[1], old.slot, 2000), get]

    until(lambda: answers() == ["expired"] * 3, 20, "it has not expired")
    net.roster.set(retained_slots=2000 if trigger else 100)
    for node in net:
        node.restart()
    net.wait_ready()
    time.sleep(3)
    assert answers() == ["expired"] * 3


@pytest.mark.bug("W155")
def test_the_retention_is_raised_at_an_upgrade_from_format_3(network, format_3, swell):
    """That format does not record what was deleted, so the slot may count as retained again."""
    net = network(4, "--told-slots", *SHORT, bls=False)
    for node in net:
        node.configure(read_token_file=None)

    def fill(slots):
        for slot in slots:
            net.advance(slot)
            yield Certified(net[0].wait_ready(), slot)
            time.sleep(0.1)

    net.start(build=format_3)
    blocks = list(fill(range(1, 181)))
    for node in net:
        node.stop()
    net.roster.set(retained_slots=1000)
    net.start(build=swell).advance(180)
    net.wait_ready()
    blocks += fill(range(181, 190))
    deleted = blocks[9]
    for node in net:
        if node.slot_blocks(deleted.slot).error != "expired":
            deleted.check(node)
    for certified in blocks[100::8]:
        certified.assert_known(net[:], 2)
