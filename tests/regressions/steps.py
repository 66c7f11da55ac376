"""The steps that cases of several subjects share: what a chain does, and what an operator does."""

import os
import threading
import time

from rig import Node, background, block, in_parallel, require, until
from rig.sandbox import run

DENIALS = ("missing", "expired")


def told(retained, slot_ms=100):
    """The flags of a chain that tells its slots."""
    return "--told-slots", "--slot-ms", slot_ms, "--retained-slots", retained


def by_clock(retained, slot_ms):
    return "--slot-ms", slot_ms, "--retained-slots", retained


def on_hosts(network, count, *flags, **options):
    """A network in which each node has a host of its own."""
    net = network(count, *flags, hosts=True, **options)
    for node in net:
        node.flags = ["--other-followers", 4, "--coding-threads", 1]
    return net


def crowd(network, count, *flags, **options):
    """A network whose nodes are frugal, so that a machine can run a hundred of them."""
    net = network(count, *flags, **options)
    for node in net:
        node.flags = ["--max-up-mbps", 10, "--max-down-mbps", 10]
        node.flags += ["--coding-threads", 1, "--cache-mb", 0]
    return net


def start_together(nodes):
    in_parallel(Node.start, nodes)


def in_a_loop(net, step, pause):
    """Repeats a step in a thread until the case ends."""
    has_ended = threading.Event()

    def loop():
        while not has_ended.wait(pause):
            step()

    net.sandbox.callback(background(loop).result)
    net.sandbox.callback(has_ended.set)


def patiently(call, seconds=20):
    """Repeats a call for as long as the node says "ask again". It must then succeed."""
    end = time.monotonic() + seconds
    while (reply := call()).status in (None, 429, 503) and time.monotonic() < end:
        time.sleep(0.02)
    return require(reply, "the node refuses")


def begun(net):
    """Waits until a second after genesis."""
    net.wait_for_slot(0, offset=1)
    return net


def ready(*nodes, seconds=60):
    """Waits until these nodes are ready at the same time."""
    until(lambda: all(node.is_ready() for node in nodes), seconds, f"not all of {nodes} are ready")


def walk(net, slots, nodes=None, pause=None):
    """Reaches each of these slots, by default at the chain's pace."""
    for slot in slots:
        net.reach(slot) if nodes is None else net.advance(slot, nodes)
        time.sleep(net.slot_s if pause is None else pause)


def certify_one(net, slots):
    """Has a block certified in the first of these slots that allows it. Returns its root."""
    for slot in slots:
        net.reach(slot)
        for node in net.running:
            if reply := node.offer(slot, block(), wait="dispersed"):
                return reply.root
    require(False, "no block was certified")


def restart(net, nodes=None, retained=None, wiped=()):
    """Stops the running nodes, or these, and then starts them, perhaps with another retention."""
    nodes = net.running if nodes is None else nodes
    if retained:
        net.roster.set(retained_slots=retained)
    for node in nodes:
        node.stop()
    for node in wiped:
        node.disk.wipe()
    for node in nodes:
        node.start()


def replace_disk(node):
    restart(node.network, [node], wiped=[node])


def change_roster(net, *flags, reloaded=None):
    """Runs `swell roster change`. By default all running nodes are reloaded, and given a moment."""
    run(net.build, "roster", "change", net.roster.path, *flags)
    for node in net.running if reloaded is None else reloaded:
        node.reload()
    time.sleep(0.5 if reloaded is None else 0)


def drains(node, seconds):
    """Whether `swell drain` says in time that the disk may be wiped."""
    done = node.swell("drain", "--timeout", seconds)
    print(f"swell drain at {node} exits with {done.returncode}: {done.stdout}")
    return done.returncode == 0


def is_safe_to_wipe(node):
    return node.drain_status()["safe_to_wipe"]


def drain_by_api(node, seconds):
    require(node.begin_drain())
    until(lambda: is_safe_to_wipe(node), seconds, "the drain does not end")


def gets(node, root):
    """A get that outlasts the 12 s within which a block must come."""
    return node.fetch(root, 13_000)


def fail_store(node, faults, file="", **how):
    """Fails the positioned reads and writes, and the syncs, of the node's store."""
    node.disk.fail(faults, file, positioned_only=True, **how)


def cut_tail(node, count):
    """Takes so many bytes off the newest segment."""
    name, length = max(node.disk.segments().items())
    os.truncate(node.disk.damage("cut") / name, length - count)


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())
