"""What a host says while the other host of its key is active."""

import contextlib
import json
import time

import pytest

from regressions.signing.twins import TOLD, begin, stands_by, start_spare
from regressions.steps import walk
from rig import block, require, until

pytestmark = pytest.mark.wrong_answer


def test_a_cut_off_host_denies_no_block_that_its_spare_has_confirmed(network, trigger):
    """Validator 2 is down, so the certificate has validator 3's receipt. In the control the first
    host has restarted in the cut."""
    net = begin(network(4, *TOLD), slot=1)
    host, spare = net[3], start_spare(net[3], 1)
    with net.links.cut([host]):
        until(lambda: not stands_by(spare), 20, "the spare stands by")
        time.sleep(5)
        net[2].stop()
        net.advance(2)
        reply = require(net[0].insist(2, block(), 20, wait="dispersed"), "no certificate")
        require(host.key in [it["signer"] for it in reply["certificate"]["receipts"]])
        if not trigger:
            host.restart().advance(2)
        time.sleep(5)
        said = host.get(reply.root, slot=2), host.call(f"/v1/blocks/{reply.root}/custody")
        print(host.readiness(), said)
        assert said[0] != "missing" and said[1].status == 503


def test_the_feed_of_a_host_that_stands_by_reports_the_slots_that_expire(network, trigger):
    """In the control it takes the key back at the end."""
    net = begin(network(4, *TOLD, "--slot-ms", 100, "--retained-slots", 100), slot=1)
    host, spare = net[3], start_spare(net[3], 1)
    host.restart().advance(1)
    until(lambda: stands_by(host), 20, "the first host does not stand by")
    for slot in range(2, 400):
        walk(net, [slot])
        net[0].offer(slot, block(2000))
    if not trigger:
        spare.stop()
    with contextlib.closing(host.connect(20)) as connection:
        connection.request("GET", "/v1/blocks?follow=1&bytes=none", None, host.authorization)
        response, lines, end = connection.getresponse(), [], time.time() + 20
        while time.time() < end:
            lines.append(json.loads(response.readline()))
    print([it for it in lines if it["type"] != "block"])
    assert any(it["type"] in ("outage", "error") for it in lines)
