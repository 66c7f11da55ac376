"""Chains that publish slot after slot, and a node's answers in short."""

import time

from regressions.answers.asking import ending
from regressions.steps import drains, ready, replace_disk, restart
from rig import block, require, until

# The flags of a chain that tells its slots, and on which node 0 has every turn.
ONE_PROPOSER = ("--told-slots", "--schedule", 0)
ROUNDS = ("--rounds-per-height", 1000)


def paced(retained, slot_ms=50):
    return *ONE_PROPOSER, "--slot-ms", slot_ms, "--retained-slots", retained


def first_block(net, slot=1, proposer=0):
    """Starts the validators, tells them a slot, and has its block certified. Returns the root."""
    net.start().advance(slot)
    return net.wait_ready()[proposer].publish(slot, block())


def fill(net, slots, named=False):
    """Has node 0 certify a block in each slot, no faster than slots last. Returns their roots."""
    roots = {}
    for slot in slots:
        net.advance(slot, proposer=net[0]) if named else net.reach(slot)
        roots[slot] = net[0].publish(slot, block(2000))
        time.sleep(0 if net.genesis else net.slot_s)
    return roots


def resume(net, slot, nodes=None, retained=None):
    """Restarts the running nodes, or these, reaches the slot, and waits until they are ready."""
    restart(net, nodes, retained)
    net.reach(slot)
    ready(*nodes or net.running)


def settled(follower, lacks_set):
    """Waits until it is ready. One that lacks a retained set must say that instead."""

    def is_settled():
        reply = follower.readiness()
        return (reply.json or {}).get("reason") == "lacks_set" if lacks_set else reply

    until(is_settled, 60, f"{follower} has not caught up")
    return follower


def drain_and_replace(node, slot):
    """Follows "Replace a disk" in the manual."""
    require(drains(node, 30), f"{node} cannot be drained")
    replace_disk(node)
    node.network.reach(slot)
    node.wait_ready()


def stop_cleanly(*nodes):
    for node in nodes:
        require(node.stop() == 0, f"{node} does not stop cleanly")


def name_proposer(nodes, slot, proposer):
    """Names a slot's proposer, and does not tell the slot."""
    for node in nodes:
        require(node.call(f"/v1/slots/{slot}/proposer", {"key": proposer.key}))


def entry(node, address=None):
    """Writes the node's entry for `swell roster change --add`, and returns the file."""
    fields = node.network.entries([node])[0] | ({"address": address} if address else {})
    path = node.home / "entry.toml"
    path.write_text("".join(f"{name} = {value!r}\n" for name, value in fields.items()))
    return path


# Each of these gives the word of the refusal, if there is one.


def listed(node, slot):
    """The roots in the slot's list."""
    reply = node.slot_blocks(slot)
    return reply.error or [it["root"] for it in reply["blocks"]]


def header_slot(node, root):
    reply = node.header(root)
    return reply.error or reply["slot"]


def certified(node, root, timeout_ms=5000):
    return node.certificate(root, timeout_ms=timeout_ms).error or "certified"


def answers(node, slot, root):
    """For a block that the node knows, this is `[[root], slot, "certified"]`."""
    return [listed(node, slot), header_slot(node, root), certified(node, root)]


def denials(node, slot, root):
    """Those of a block's header, its slot's list and its reader that say that there is none."""
    said = {
        "header": node.header(root).status == 404,
        "list": listed(node, slot) == [],
        "reader": ending(node, slot, 1000) == "abandoned",
    }
    return [call for call, denies in said.items() if denies]
