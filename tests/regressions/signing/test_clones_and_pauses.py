"""A host cannot tell that it is a clone, or that it was paused. Its key must still sign one block
for a slot, with no shared guard."""

import time

import pytest

from rig import block, happens, in_parallel, require
from rig.delay import delay_links
from rig.hosts import pose_as

pytestmark = pytest.mark.second_signature
TOLD = ("--told-slots", "--schedule", 0)
BOOT = "00000000-0000-4000-8000-00000000000"


def test_a_clone_with_the_names_of_a_host_that_is_cut_off_signs_none_of_its_slots(network, trigger):
    """In the control the new host has a boot id of its own."""
    net = network(4, "--slot-ms", 1000, "--schedule", 0, hosts=True)
    old, new = net[0], net.add_spare(net[0])
    pose_as(old, f"{BOOT}0")
    pose_as(new, f"{BOOT}{0 if trigger else 1}")
    for node in (old, new):
        node.configure(listen=f"0.0.0.0:{old.port}")
    net.up()
    host = old.address.split(":")[0]
    net.links.drop(*(f"ip {end} {host} meta l4proto udp" for end in ("saddr", "daddr")))
    new.start()
    signed = {old: set(), new: set()}
    deadline = time.monotonic() + 60
    while len(signed[new]) < 2 and time.monotonic() < deadline:
        slot = net.next_turn(old)
        replies = in_parallel(lambda node: node.call(f"/v1/slots/{slot}/block", block()), signed)
        for node, reply in zip(signed, replies, strict=True):
            signed[node].update([slot] if reply else [])
    assert not signed[old] & signed[new]
    require(signed[old] and signed[new], f"one host has signed nothing: {signed}")


@pytest.mark.parametrize("reach", ["everybody", "one peer", "nobody"])
def test_a_paused_machine_refuses_the_told_slot_of_its_successor(network, trigger, reach):
    """The machine resumes with so many peers in reach. In the control its clocks have gone on."""
    net = network(4, *TOLD)
    guest, new = net[0], net.add_spare(net[0])
    guest.clock.virtualize()
    net.start().advance(1)
    net.wait_ready()
    guest.publish(1, block())
    if reach == "one peer":
        net.links.cut([new], [net[1]])
    with guest.clock.machine_paused(clocks_stop=trigger):
        new.start().advance(1)
        new.wait_ready()
        net.advance(20, [*net[1:], new])
        new.publish(20, block())
        if reach != "everybody":
            net.links.cut([guest], net[2:] if reach == "one peer" else net[1:])
    guest.advance(20)
    assert not guest.offer(20, block())


def test_a_told_turn_that_was_known_a_slot_ahead_waits_for_no_voter(network):
    """A round trip takes 600 ms here. Only the block after a jump of the chain waits for one."""
    net = network(4, *TOLD)
    delay_links(net, 0.3)
    net.start().advance(1)
    net.wait_ready()

    def seconds_to_sign(slot):
        time.sleep(1.5)
        net.advance(slot, [*net[1:], net[0]])
        began = time.monotonic()
        net[0].publish(slot, block(1000), wait=None)
        return time.monotonic() - began

    steps, jumps = ([seconds_to_sign(it) for it in slots] for slots in ((2, 3, 4), (10, 20, 30)))
    print(f"after steps: {steps}; after jumps: {jumps}")
    assert min(steps) < 0.3 < min(jumps) < 0.9


def test_a_crashed_node_signs_its_told_slot_at_once_on_its_own_address(network):
    net = network(4, *TOLD, hosts=True)
    net[0].configure(listen=f"0.0.0.0:{net[0].port}")
    net.start().advance(1)
    net.wait_ready()
    net[0].publish(1, block())
    net.advance(2)
    net[0].kill()
    net[0].start().advance(2)
    data = block()
    assert happens(lambda: net[0].offer(2, data), 15)
