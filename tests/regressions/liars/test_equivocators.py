"""A proposer signs several roots for a slot. The opening of the `crooked` program says how."""

import subprocess
import time

import pytest

from regressions.steps import patiently, walk
from rig import block, builds, happens, in_parallel, require, until

pytestmark = [
    pytest.mark.nightly,
    pytest.mark.seconds(60),
]
EVERYBODY = ("--told-slots", "--slot-ms", 1000, "--proposers-per-slot", "all")


@pytest.fixture(scope="session")
def start_crooked():
    program = builds.lying_peer("crooked")

    def start(node):
        node.note("liar", key=node.key)
        node.process = node.sandbox.spawn(program, node.config, stdout=subprocess.PIPE, text=True)
        until(lambda: node.call("/healthz"), 60, f"{node} does not start")
        return node

    return start


def sign(node, slot, size, count=1, signed_slot=None):
    """Returns the roots that the crooked node has really signed."""
    order = f"crooked none {count} {signed_slot or slot}\n".encode() + block(size)
    patiently(lambda: node.offer(slot, order))
    return [node.process.stdout.readline().strip() for _ in range(count)]


def equivocate(net, slots, count):
    """Returns each slot's roots."""
    time.sleep(2)
    roots = []
    for slot in slots:
        net.advance(slot)
        roots.append(sign(net[0], slot, 2000, count))
        time.sleep(1)
    return roots


@pytest.mark.bug("W52")
def test_a_certified_third_root_raises_available(network, start_crooked, trigger):
    net = network(13, *EVERYBODY)
    watched = [*net[1:], net.add_follower(net[1:2]), net.add_follower(net[2:5])]
    start_crooked(net[0])
    net.start("--other-followers", 2, nodes=watched).advance(1)
    events = {it: it.events(0) for it in net.wait_ready(net.nodes).nodes[1:]}
    roots = sum(equivocate(net, range(2, 12), 4 if trigger else 2), [])

    def available(node):
        return {it["root"] for it in events[node].of_type("available")}

    def is_certified(root):
        holder = next((it for it in net[1:] if root in available(it)), None)
        certificate = holder and holder.certificate(root)
        return certificate and net[1].verify(certificate.json)

    certified = {
        it for it, is_so in zip(roots, in_parallel(is_certified, roots), strict=True) if is_so
    }
    require(certified, "no root has a certificate")

    def has_all(node):
        return certified <= available(node) or any(
            it["type"] == "lagged" for it in events[node][1:]
        )

    assert happens(lambda: all(map(has_all, watched)), 60, pause=1)


@pytest.mark.bug("C53")
def test_a_validator_keeps_two_blocks_of_a_slot_at_most(network, start_crooked, trigger):
    net = network(13, *EVERYBODY)
    start_crooked(net[0])
    net.start(nodes=net[1:]).advance(1)
    slots = equivocate(net.wait_ready(), range(2, 10), 6 if trigger else 2)
    time.sleep(40)
    kept = [
        sum((it.custody(root) or 0) >= 32 for root in roots) for it in net[1:] for roots in slots
    ]
    require(max(kept), "no block has spread")
    assert max(kept) <= 2


@pytest.mark.bug("W28")
def test_an_equivocation_across_a_cut_is_reported(network, start_crooked, trigger):
    """The liar reaches one half, and once wiped the other. The cut then outlasts the links."""
    net = network(7, "--told-slots", stakes=[3] + [1] * 6, schedule=[0])
    crook, left, right = start_crooked(net[0]), net[1:4], net[4:]
    net.start(nodes=net[1:]).advance(7)
    events, cut = [it.events(0) for it in net.wait_ready()[1:]], net.links.partition(left, right)
    for near, far in (left, right), (right, left):
        with net.links.partition([crook], far):
            if near is right:
                crook.disk.wipe_host()
                start_crooked(crook).advance(7)
                crook.wait_ready()
                # An emptied node gives up two slots. The liar uses the next to sign slot 7 again.
                net.advance(9, [crook, *near])
            [root] = sign(crook, 9 if near is right else 7, 100_000, signed_slot=7)
            until(lambda: all(it.custody(root) for it in near), 30, "no block has come")
            crook.kill()
    for slot in range(8, 43):
        reports = [bool(it.of_type("equivocation")) for it in events]
        if slot == (23 if trigger else 8):
            require(not (trigger and any(reports)), "a header has crossed the cut")
            cut.heal()
        if all(reports):
            break
        walk(net, [slot], pause=2)
    assert any(reports)


@pytest.mark.bug("W53")
def test_the_mark_of_an_equivocator_outlasts_a_restart(network, start_crooked, trigger):
    """Of the second block, only the header gets out."""
    net = network(4, *EVERYBODY)
    crook = start_crooked(net[0])
    net.start(nodes=net[1:]).advance(1)
    require(net.wait_ready()[1].certificate(sign(crook, 1, 50_000)[0]))

    def marks(node):
        reply = node.slot_blocks(1)
        return [it["equivocated"] for it in reply["blocks"]] if reply else []

    if trigger:
        net.links.drop(f"udp sport {crook.port} meta length > 500")
    sign(crook, 2, 50_000, signed_slot=1)
    until(lambda: all(marks(it) == [True, True] for it in net[1:]), 15, "the header has not spread")
    walk(net, range(2, 21))
    crook.kill()
    net[1].restart().advance(20)
    net[1].wait_ready()
    assert happens(lambda: False not in marks(net[1]), 20)
