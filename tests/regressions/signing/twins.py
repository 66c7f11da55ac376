"""Steps for the cases in which a key has two processes, with a shared guard or without."""

import time

import pytest

from rig import background, block, happens, require, until
from rig.etcd import Etcd

TOLD = ("--told-slots", "--schedule", 0)
BY_CLOCK = ("--slot-ms", 1000, "--schedule", 0)
# The longest that a promoted spare may wait for its grants, with room for a busy machine.
GRANT_WAIT_S = 30

either_guard = pytest.mark.parametrize("guard", ["peers", "etcd"])


def begin(net, guard="peers", keys=(0,), slot=None, proposer=None, nodes=None):
    """Starts the validators, of which those numbered in `keys` use `guard`. On a chain that tells
    its slots, a block of `proposer` or of validator 0 is then certified in `slot`."""
    if guard == "etcd":
        net.etcd = Etcd(net, count=1).guard(*(net[number] for number in keys))
    net.start(nodes=nodes)
    if slot is not None:
        net.advance(slot, proposer=proposer)
    net.wait_ready(nodes)
    for node in (net[number] for number in keys if guard == "etcd"):
        until(lambda it=node: "enrolment" in net.etcd.entries(it), 30, f"{node} is not enrolled")
    if slot is not None:
        (proposer or net[0]).publish(slot, block())
    return net


def stands_by(node):
    return node.status()["standby"]


def is_active(node):
    return node.status()["signing"]["role"] == "active"


def wait_standby(node):
    until(lambda: stands_by(node), 20, f"{node} does not stand by")


def start_spare(of, slot=None):
    """Starts another process of a key, tells it `slot`, and waits until it stands by."""
    spare = of.network.add_spare(of).start()
    if slot is not None:
        spare.advance(slot)
    wait_standby(spare)
    time.sleep(1)
    return spare


def promote(node):
    """Whether the node is active afterwards. With etcd this only waits for the lease."""
    return bool(node.call("/v1/promote", b""))


def take_over(spare):
    """Has a spare whose twin is silent become active. It may have yet to get its grants."""
    until(lambda: promote(spare), 20, f"{spare} does not take over")
    return spare


def settle(node, slot):
    """Starts a node, and waits a while for it to be ready or to stand by."""
    node.start().advance(slot)
    happens(lambda: stands_by(node) or node.is_ready(), 20)


def signs_soon(node, seconds):
    """Offers a block for the clock's slot, until one is signed."""
    has_signed = happens(lambda: node.offer(node.network.slot(), block()), seconds, pause=0.3)
    print(f"{node} has signed: {has_signed}; /readyz says {node.readiness()}")
    return has_signed


def signs_told(node, slot, seconds):
    """Tells a later slot, and requires that the node signs it. So the node does have its key."""
    node.network.advance(slot)
    require(node.insist(slot, block(), seconds), f"{node} does not sign slot {slot} either")


def race(nodes, seconds):
    """Offers each process of a key its own block in every slot of a chain that follows the clock.
    Asserts that no slot gets two, and returns the processes that have signed any."""
    net, offers = nodes[0].network, {}
    first = net.slot() + 1
    for slot in range(first, first + round(seconds / net.slot_s)):
        net.wait_for_slot(slot)
        offers[slot] = {node: background(node.offer, slot, block(2000)) for node in nodes}
    signers = {
        slot: [node for node, offer in each.items() if offer.result()]
        for slot, each in offers.items()
    }
    print("signed by:", *("+".join(str(it.number) for it in by) or "-" for by in signers.values()))
    assert not {slot: by for slot, by in signers.items() if len(by) > 1}
    return {node for by in signers.values() for node in by}


def race_and_promote(first, second, seconds):
    """A race in which one must sign. It goes on after both have been promoted, as by an operator
    who takes a partition for a crash, for as long as grants may take."""
    require(race([first, second], seconds), "neither process signs")
    print("promoted:", promote(first), promote(second))
    race([first, second], GRANT_WAIT_S)


def copy_to_new_host(node):
    """A host with the node's key, and a copy of its data directory alone."""
    other = node.network.add_spare(node)
    other.disk.restore(node.disk.back_up())
    return other
