"""The signers of a certificate lose or replace their disks, and the other holders are away.

No node can then know of the block. None says that there was none, and all list it once a holder
is back.
"""

import shutil
import socket
import time

import pytest

from regressions.answers.asking import Certified, by_clock, cut_off
from rig import require, until

pytestmark = pytest.mark.seconds(45)


def case(name, *bugs):
    return pytest.param(name, marks=pytest.mark.bug(*bugs))


@pytest.mark.parametrize(
    "fate",
    [
        case("wiped", "W95"),
        case("wiped_and_restarted", "W132"),
        case("wiped_after_a_repeat", "W176"),
        case("restored_after_a_repeat", "W138"),
    ],
)
def test_the_only_signer_in_reach_completes_a_quorum(network, fate, trigger):
    net = by_clock(network, 5, stakes=[10, 20, 20, 25, 25]).up()
    signer, first = net[2], Certified(net[0])
    first.assert_known(net[:])
    if fate.startswith("restored"):
        signer.stop()
        backup = signer.disk.back_up()
        signer.start().wait_ready()
    for node in net[3:]:
        node.kill()
    certified = Certified(net[0], data=first.data if "repeat" in fate else None)
    with cut_off(net, net[:2]):
        signer.kill()
        if trigger:
            signer.disk.restore(backup) if fate.startswith("restored") else signer.disk.wipe()
        net.start(nodes=net[2:])
        certified.watch(net[2:], 8)
        if "restarted" in fate:
            signer.restart()
        certified.watch(net[2:], 12)
        assert all(it.header(first.root, slot=first.slot) for it in net[2:])
    certified.assert_known(net[:], 20)


def fail_to_start(node):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.1", node.port))
        node.spawn()
        require(node.process.wait(20) != 0 and "cannot listen" in node.log(), "it has started")


@pytest.mark.parametrize("fate", [case("first_start_failed", "W203"), case("copied_back", "W205")])
def test_both_signers_among_four_lose_the_block(network, fate, trigger):
    net = by_clock(network, 4).up()
    proposer, witness, *signers = net
    Certified(proposer)
    for node in net:
        node.stop()
    backups = [it.disk.back_up() for it in signers]
    net.up()
    witness.stop()
    time.sleep(3)
    certified = Certified(proposer.wait_ready())
    # A certificate does not wait for the proposer's own sync, and its copy will be the last.
    until(lambda: proposer.custody(certified.root), 20, "the proposer does not save its block")
    for node in (proposer, *signers):
        node.kill()
    for signer, backup in zip(signers, backups, strict=True):
        if fate == "first_start_failed":
            signer.disk.wipe()
            if trigger:
                fail_to_start(signer)
            continue
        # The directory itself stays, as a mount point must.
        for path in signer.disk.damage().iterdir() if trigger else ():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        signer.disk.restore(backup, in_place=trigger)
    net.start(nodes=net[1:])
    certified.watch(net[1:], 12)
    proposer.start()
    certified.assert_known(net[:], 30)
    assert witness.get(certified.root, 15_000) == certified.data


@pytest.mark.bug("W208")
def test_a_signer_returns_to_the_disk_that_it_had_before(network, trigger):
    net = by_clock(network, 4, stakes=[10, 35, 27, 28]).up()
    proposer, signer, *others = net

    def swap_disks():
        signer.stop()
        used, idle, held = signer.disk.damage(), signer.home / "idle", signer.home / "held"
        idle.mkdir(exist_ok=True)
        used.rename(held)
        idle.rename(used)
        held.rename(idle)
        signer.start()

    Certified(proposer)
    time.sleep(6)
    if trigger:
        swap_disks()
    net.wait_ready()
    time.sleep(6)
    for node in others:
        node.stop()
    certified = Certified(proposer)
    proposer.kill()
    if trigger:
        swap_disks()
    net.start(nodes=others)
    certified.watch(net[1:], 12)
    proposer.start()
    certified.assert_known(net[:], 30)


@pytest.mark.bug("W187")
def test_disks_that_were_replaced_under_format_4_hold_an_unnamed_header(network, format_4, swell):
    net = network(4, "--told-slots", "--told-proposers", build=format_4)
    net.start().advance(1, proposer=net[0])
    certified = Certified(net[0].wait_ready(), 1)
    for slot in range(2, 21):
        net.advance(slot)
    for node in net[1:]:
        require(node.swell("drain").returncode == 0, "the drain has failed")
        node.stop()
        node.disk.wipe()
        node.start().advance(20)
        node.wait_ready()
    for node in net:
        node.stop()
    net.start(build=swell).advance(20)
    net.wait_ready()
    certified.watch(net[:], 5)
    for node in net:
        # Each holds the header, though that format does not say whether it had accepted it.
        assert node.header(certified.root).status in (200, 503)
        assert (it := node.slot_blocks(1)).status == 503 or certified.is_in(it)
        require(node.call("/v1/slots/1/proposer", {"key": net[0].key}), "it refuses the proposer")
    certified.assert_known(net[:], 20)
