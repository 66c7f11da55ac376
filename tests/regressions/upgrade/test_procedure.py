"""The changelog's upgrade procedure, step by step, while clients write and read at every node."""

import shutil

import pytest

from rig import happens, in_parallel, require, until
from rig.etcd import Etcd
from rig.load import Chain, Load

BLOCKS_AT_EACH_STAGE = 25


def succeeds(node, *words):
    done = node.swell(*words)
    assert done.returncode == 0, f"swell {words} at {node}: {done.stdout}"


def publishes(load, key):
    """Waits until this key has had another block certified."""
    known = len(load.confirmed)
    return happens(lambda: any(it.proposer == key for it in load.confirmed[known:]), 90)


@pytest.mark.nightly
@pytest.mark.seconds(60)
@pytest.mark.parametrize("failover", ["promote", "etcd"])
@pytest.mark.parametrize("slots", ["clock", "told"])
def test_the_procedure_keeps_every_block(network, format_5, swell, slots, failover):
    flags = ["--slot-ms", 600, "--retained-slots", 2000, *["--told-slots"] * (slots == "told")]
    schedule = list(range(4))
    net = network(4, *flags, schedule=schedule, build=format_5)
    follower, spare = net.add_follower(net[2:4]), net.add_spare(net[0])
    actives, load = [*net, follower], Load(net, Chain(net, schedule, 1), seed=0)
    for node in net.nodes:
        node.flags = ["--coding-threads", 1]
        load.drive(node)
    net.up(nodes=actives).start(nodes=[spare])
    until(lambda: spare.status()["standby"], 60, "the spare does not stand by")
    for node in net.nodes:
        load.call(node)
    until(lambda: len(set(load.confirmed)) >= BLOCKS_AT_EACH_STAGE, 120, "too few blocks")

    # 1. Install the new program, and check each host with it.
    for node in net.nodes:
        node.build = swell
        succeeds(node, "doctor")
    # 2. Stop the spares, and then all other nodes.
    roots = {it.root for it in load.confirmed}
    held = {(node, root): node.custody(root) or 0 for node in actives for root in roots}
    require(sum(map(bool, held.values())) > len(roots), "next to nothing is stored")
    assert [node.stop() for node in [spare, *actives]] == [0] * 6
    stored = set(load.confirmed)
    # 3. Start all but the spares, and wait until each is ready.
    net.start(nodes=actives)
    in_parallel(lambda node: succeeds(node, "status", "--wait-ready", 600), actives)
    # 4. Choose how each spare takes over, and start it.
    if failover == "etcd":
        spare.configure(guard=Etcd(net).guard(net[0]).url)
        shutil.copy(net[0].home / "key.guard-id", spare.home)
        net[0].restart()
        succeeds(net[0], "status", "--wait-ready", 600)
    spare.start()
    assert happens(lambda: spare.status()["standby"], 60)

    def lacks(node):
        def opens(it):
            return happens(lambda: node.fetch(it.root, 5000, slot=it.slot), 60)

        return [it for it in stored if not opens(it)]

    assert in_parallel(lacks, actives) == [[]] * 5
    assert not [it for it, chunks in held.items() if (it[0].custody(it[1]) or 0) < chunks]
    assert not any(node.metric("swell_store_damaged_chunks_total") for node in actives)
    assert all(publishes(load, node.key) for node in net)

    net[0].kill()
    if failover == "promote":
        succeeds(spare, "promote")
    assert publishes(load, spare.key)
    load.stop()
    print(f"{len(stored)} blocks were stored, and {len(set(load.confirmed))} confirmed in all")
