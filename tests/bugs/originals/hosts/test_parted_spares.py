"""Spares give receipts on one side of a partition, while their active twins keep a quorum."""

import time

import pytest

from regressions.signing.twins import begin, wait_standby
from rig import block, require


@pytest.mark.wrong_answer
@pytest.mark.parametrize("guard", ["peers", "etcd"])
def test_a_host_with_a_quorum_denies_nothing_that_its_spare_confirms(network, trigger, guard):
    """In the control the spares are on their twins' side."""
    net = network(4, "--told-slots", "--schedule", 0)
    begin(net, guard, keys=(1, 2), slot=4)
    spares = [net.add_spare(it) for it in net[1:3]]
    for spare in spares:
        spare.configure(advertise=[spare.address])
        spare.start().advance(4)
        wait_standby(spare)
    time.sleep(2)
    net.advance(5)
    time.sleep(1)
    sides = ([net[0], *spares], net[1:4]) if trigger else ([net[0]], [*net[1:4], *spares])
    with net.links.partition(*sides):
        reply = net[0].offer(5, block(), wait="dispersed", timeout_ms=15000)
        print("RESULT publish", reply.status, reply.error, round(reply.seconds, 1))
        require(reply or not trigger, "no certificate")
        signers = {it["signer"] for it in reply["certificate"]["receipts"]} if reply else ()
        denials = []
        for _ in range(8):
            for node in (it for it in net[1:3] if it.key in signers):
                get, held = (
                    node.fetch(reply.root, 300, slot=5),
                    node.call(f"/v1/blocks/{reply.root}/custody"),
                )
                print(
                    "RESULT",
                    node,
                    node.is_ready(),
                    get.status,
                    held.status,
                    held and held["chunks"],
                    [it.status()["signing"]["role"] for it in spares],
                )
                if get.status == 404 or held.status == 404 or (held and not held["chunks"]):
                    denials.append(node)
            time.sleep(2)
    assert not denials
