"""Custody at a host that has just left its key to its spare."""

import collections
import time

import pytest

from regressions.steps import in_a_loop
from rig import block, require, until
from rig.etcd import Etcd


@pytest.mark.wrong_answer
@pytest.mark.parametrize("guard", ["peers", "etcd"])
@pytest.mark.parametrize("cause", ["clock", "missed_reload"])
def test_a_host_that_yields_does_not_deny_its_keys_custody(network, trigger, guard, cause):
    net = network(4, "--slot-ms", 200, bls=False, schedule=[0, 1, 2])
    node, said, signed = net[3], collections.Counter(), []
    if guard == "etcd":
        Etcd(net, count=1).guard(node)
    spare = net.add_spare(node)
    for it in (node, spare):
        it.configure(advertise=[it.address])
    net.up()
    spare.start()
    until(lambda: (spare.readiness().json or {}).get("reason") == "standby", 20, "no standby")
    time.sleep(2)

    def ask():
        for root in signed[-2:]:
            reply = node.call(f"/v1/blocks/{root}/custody")
            is_denied = reply.status == 404 or (reply and not reply["chunks"])
            if is_denied:
                state = (node.readiness().json or {}).get("reason"), node.fetch(root, 0).error
                print("DENIED", round(time.time() - began, 1), reply.status, *state)
            said["denied" if is_denied else reply.json.get("reason", "listed")] += 1

    began = time.time()
    in_a_loop(net, ask, 0.02)
    if cause == "missed_reload":
        net.roster.add(net.epoch(net.slot() + 8, list(net), schedule=[0, 1, 2]))
        for it in net.nodes:
            if it is not node or not trigger:
                it.reload()
    elif trigger:
        node.clock.skew(20)
    for slot in range(net.slot() + 1, net.slot() + 55):
        net.wait_for_slot(slot)
        reply = net.proposer(slot).offer(slot, block(1000), wait="dispersed")
        if reply and node.key in [it["signer"] for it in reply["certificate"]["receipts"]]:
            signed.append(reply.root)
    require(not trigger or "leaves its key" in node.log(), "the host keeps its key")
    print("RESULT", guard, dict(said))
    assert not said["denied"]
