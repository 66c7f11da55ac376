"""Certificates and entries that a chain passes on from strangers."""

import contextlib
import http.client
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.chains import ONE_PROPOSER, first_block
from regressions.steps import change_roster, patiently
from rig import background, require

pytestmark = pytest.mark.nightly


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def with_10000_receipts(true, chunk):
    """A binary certificate's receipts, which all are for this one chunk."""
    require(true[-100] == 1, "this is not a certificate with one receipt")
    return (
        varint(10_000) + (true[-99:-67] + b"\x02" + varint(chunk) + b"\x01" + true[-64:]) * 10_000
    )


def verifies_offline(net, answer):
    (file := net.folder / "answer.json").write_text(json.dumps(answer))
    command = [net.build, "verify", "certificate", file, "--roster", net.roster.path]
    return subprocess.run(command).returncode == 0


def published_in_slot_1(net):
    net.up().advance(1)
    return patiently(lambda: net[0].offer(1, b"a block", wait="dispersed")).json


@pytest.mark.bug("C85")
def test_those_of_a_far_slot_hold_up_no_true_one(network, trigger):
    net = network(2, *ONE_PROPOSER, bls=False)
    root = first_block(net, 77)
    true = require(net[0].certificate(root, format="binary")).body
    require(77 in true[:10] and net[1].verify(true, format="binary"), "the format has changed")
    change_roster(net, "--at-slot", 5000, reloaded=[net[0]])
    time.sleep(4)
    header = true[:-100].replace(bytes([77]), varint(10**9 if trigger else 77), 1)
    crafted = header + with_10000_receipts(true, 65535)
    calls = [background(net[1].verify, crafted, format="binary", seconds=90) for _ in range(15)]
    time.sleep(1)
    reply = net[1].verify(true, format="binary", seconds=90)
    for call in calls:
        call.result()
    assert reply and reply.seconds < 12, (reply, reply.seconds)


@pytest.mark.bug("C55")
def test_thirty_at_once_take_bounded_memory(network, trigger):
    net = network(2, *ONE_PROPOSER, "--max-block-bytes", 1_000_000, bls=False)
    root, node = first_block(net), net[1]
    true = require(net[0].certificate(root, format="binary")).body
    body = true[:-100] + with_10000_receipts(true, 65535 if trigger else 0)

    def peak_mb():
        status = Path(f"/proc/{node.process.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024

    before, connections = peak_mb(), [node.connect(60) for _ in range(30)]
    headers = node.authorization | {"Content-Length": len(body)}
    for step in (
        lambda it: it.request("POST", "/v1/certificates/verify?format=binary", body[:-1], headers),
        lambda it: it.send(body[-1:]),
        lambda it: it.getresponse(),
    ):
        for connection in connections:
            with contextlib.suppress(OSError, http.client.HTTPException):
                step(connection)
        time.sleep(0.3)
    assert peak_mb() - before < 320


@pytest.mark.bug("C55")
def test_one_with_400000_runs_of_chunks_stalls_no_get(network, trigger):
    net, seconds = network(2, *ONE_PROPOSER), []
    published = published_in_slot_1(net)
    root, certificate = published["root"], published["certificate"]
    require(net[1].fetch(root))
    receipt = certificate["receipts"][0] | {
        "chunks": [[0, 65536] if trigger else [9999, 99]] * 400_000
    }
    body = json.dumps(certificate | {"receipts": [receipt]}, separators=(",", ":")).encode()
    with ThreadPoolExecutor(4) as peers:
        checks = [peers.submit(net[1].verify, body) for _ in range(16)]
        while not all(it.done() for it in checks):
            seconds.append(net[1].fetch(root, 100).seconds)
            time.sleep(0.02)
    assert sum(it > 0.6 for it in seconds) < 3, sorted(seconds)[-5:]


@pytest.mark.bug("W54")
def test_claims_that_nobody_signed_are_refused(network, trigger):
    net = network(6, *ONE_PROPOSER, stakes=[9 * 10**18] * 6)
    published = dict(published_in_slot_1(net))
    certificate = dict(published["certificate"])
    if trigger:
        certificate["aggregate"] = {"set": "00" * 8, "signers": "3f", "signature": "00" * 48}
        published["signed_stake"] += 1000
        published["total_stake"] -= 1000
    assert [bool(net[1].verify(certificate)), verifies_offline(net, published)] == [not trigger] * 2


@pytest.mark.bug("W48")
@pytest.mark.parametrize("field", ["region", "address"])
def test_a_corrected_entry_makes_no_earlier_aggregate_forged(network, trigger, field):
    net = network(8, *ONE_PROPOSER)
    entries = [
        it | {"region": "europe" if at < 4 else "asia"} for at, it in enumerate(net.entries(net[:]))
    ]
    net.roster.set_epoch(validators=entries)
    root = published_in_slot_1(net)["root"]
    aggregate = require(net[1].certificate(root, threshold="two_thirds", timeout_ms=20_000)).json
    patiently(lambda: net[2].verify(aggregate))
    for node in net:
        node.stop()
    if trigger and field == "address":
        net.hide(net[7:])
    # A corrected region matters if it moves somebody to another lane, which most do.
    for at in range(8) if trigger and field == "region" else ():
        corrected = entries[at] | {"region": entries[7 - at]["region"]}
        net.roster.set_epoch(validators=[*entries[:at], corrected, *entries[at + 1 :]])
        if not verifies_offline(net, aggregate):
            break
    if not all(it.try_start() for it in net):
        require(trigger, "the nodes refuse the same roster")
        return
    net.wait_ready().advance(2)
    patiently(lambda: net[0].offer(2, b"the chain goes on", wait="dispersed"))
    assert all(it.verify(aggregate).status != 422 for it in net)


@pytest.mark.bug("C33")
@pytest.mark.parametrize("field", ["region", "address"])
def test_a_set_of_entries_that_pass_the_check_is_taken(network, trigger, field):
    net = network(4, *ONE_PROPOSER).up()
    net.advance(1)
    net.give(net.epoch(2, net[:], last_slot=4, schedule=[0]))
    *sound, odd = net.entries(net[:])
    if trigger and field == "address":
        odd["address"] = f"127.0.0.1:{'0' * 300}{net[3].port}"
    else:
        odd["region"] = "r" * (261 if trigger else 260)
    require(all(net[0].call("/v1/validators/check", it) for it in sound))
    passed = sound + [odd] * bool(net[0].call("/v1/validators/check", odd))
    following = net.epoch(5, [], last_slot=9, schedule=[0]) | {"validators": passed}
    assert all(it.call("/v1/epochs", following) for it in net)
