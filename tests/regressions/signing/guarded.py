"""Steps for the cases of a shared guard."""

import time

from rig import block, happens, require, until
from rig.etcd import Etcd


def guarded(network, count=4, *flags, **options):
    """A running network with hosts, whose node 0 has an etcd and proposes in every slot."""
    flags = flags or ("--told-slots",)
    net = network(count, *flags, hosts=True, schedule=[0], **options)
    etcd = Etcd(net).guard(net[0])
    net[0].clock.virtualize()
    net.start()
    if not net.genesis:
        net.advance(1)
    net.wait_ready()
    until(lambda: "enrolment" in etcd.entries(net[0]), 30, "the key is not enrolled")
    return net, etcd


def signing(node):
    return node.status()["signing"]


def standing_by(spare, slot=None):
    """Starts a second process of a key, and waits until it is a spare."""
    spare.start()
    if slot is not None:
        spare.advance(slot)
    until(lambda: signing(spare)["role"] == "spare", 20, f"{spare} does not stand by")
    return spare


def wait_for_a_slice(node, slot):
    until(lambda: node.read_stream(slot, timeout_ms=1500).body, 8, "no slice has come")


def seconds_until_certified(net, node, began, limit=30):
    """Has a node offer a block for the clock's slot, until one is certified."""

    def is_certified():
        return node.offer(net.slot(), block(), wait="dispersed", timeout_ms=1000)

    require(net.genesis, "the slots must follow the clock")
    happens(is_certified, limit)
    return time.monotonic() - began
