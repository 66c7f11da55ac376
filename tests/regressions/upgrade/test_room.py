"""The first step of the upgrade is `swell doctor`, which must know what the upgrade needs."""

import json
import time

import pytest

from regressions.steps import told
from rig import block, require

BLOCK_BYTES = 200_000


def certified_in(net, slots):
    count = 0
    for slot in slots:
        net.advance(slot)
        count += bool(net[0].offer(slot, block(BLOCK_BYTES), wait="dispersed", timeout_ms=1000))
        time.sleep(net.slot_s)
    return count


@pytest.mark.bug("W213")
@pytest.mark.nightly
@pytest.mark.seconds(100)
def test_the_doctor_warns_of_a_disk_that_the_upgrade_will_fill(
    network, format_4, format_5, swell, trigger
):
    """Each disk has a quarter more than the doctor asks for. The control upgrades from format 5."""
    flags = (*told(100, slot_ms=50), "--schedule", 0, "--max-block-bytes", BLOCK_BYTES)
    net = network(4, *flags, bls=False)
    for node in net:
        node.configure(read_token_file=None)
        node.disk.mount(62)
    net.start(build=format_4 if trigger else format_5).advance(1)
    net.wait_ready()
    require(certified_in(net, range(2, 152)) > 140, "the old release is short of room")
    net[1].build = swell
    findings = json.loads(net[1].swell("doctor", "--json").stdout)
    said = [it for it in findings if it["check"] == "disk"]
    for node in net:
        node.stop()
    net.start(build=swell).advance(152)
    net.wait_ready()
    certified = certified_in(net, range(153, 223))
    print(said, certified, "of 70 were certified", net[1].readiness())
    assert certified > 60 or any(it["level"] != "ok" for it in said)


@pytest.mark.bug("W213")
@pytest.mark.seconds(20)
@pytest.mark.parametrize("change", ["none", "format", "retention"])
def test_the_doctor_counts_only_the_blocks_that_will_make_way(network, format_4, swell, change):
    """The disk has room for one retention of 100 slots, and half of that is taken."""
    flags = (*told(1000 if change == "retention" else 100, slot_ms=50), "--schedule", 0)
    net = network(4, *flags, "--max-block-bytes", BLOCK_BYTES, bls=False)
    for node in net:
        node.configure(read_token_file=None)
    net[0].disk.mount(56)
    net.start(build=format_4 if change == "format" else swell).advance(1)
    net.wait_ready()
    require(certified_in(net, range(2, 62)) > 55, "the disk is short of room")
    net[0].stop()
    net.roster.set(retained_slots=100)
    net[0].build = swell
    findings = json.loads(net[0].swell("doctor", "--json").stdout)
    warns = any("custody may need" in json.dumps(it) for it in findings if it["check"] == "disk")
    assert warns == (change != "none"), findings
