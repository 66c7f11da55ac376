"""Clients write and read at every process while random faults strike. The checker judges it all.

    SEEDS=100-107 tests/run -n 2 -rP tests/random

A seed fixes the network and the draws, but not the order in which threads run.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.operation.test_paths import backbone_cut, join_backbone
from regressions.operation.test_sentries import confine, hide
from rig import happens, in_parallel, require, until
from rig.etcd import Etcd
from rig.load import Chain, Load
from rig.nemesis import Nemesis

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "0-3").split("-"))
ROUNDS, FAULTS_S, RECOVERY_S, AUDITED, PATIENCE_S = 3, 30, 90, 30, 60


def set_up(network, seed):
    """Any four seeds in a row have both guards, each by the clock and with told slots."""
    draw, has_etcd, is_told = random.Random(seed), seed % 2, seed // 2 % 2
    count, per_slot = draw.randint(4, 7), draw.choice((1, 2, 3))
    flags = ["--slot-ms", 600, "--retained-slots", draw.choice((100, 100, 1000))]
    flags += ["--proposers-per-slot", per_slot, *["--told-slots"] * is_told]
    schedule = list(range(count))
    net = network(count, *flags, hosts=True, bls=draw.random() < 0.5, schedule=schedule)
    print(f"seed {seed}: {count} validators, {'etcd' if has_etcd else 'peers'},", *flags)
    follower = net.add_follower(net[2:4])
    etcd = Etcd(net).guard(*net) if has_etcd else None
    spares = [net.add_spare(node) for node in net[:2]]
    for node in net.nodes:
        node.flags = ["--coding-threads", 1]
        node.clock.virtualize()
    load = Load(net, Chain(net, schedule, per_slot), seed)
    for node in net.nodes:
        load.drive(node)
    net.up(nodes=[*net, follower])
    if etcd:
        until(lambda: all("enrolment" in etcd.entries(it) for it in net), 60, "no enrolment")
    net.start(nodes=spares)
    for node in net.nodes:
        load.call(node)
    return net, load, Nemesis(net, load, etcd, {it.key for it in spares}, seed)


def recover(net):
    """Returns a ready process of each key. It promotes a spare where no other process is left."""
    keys, ready = {node.key for node in net.nodes}, {}

    def is_recovered():
        ready.clear()
        ready.update({node.key: node for node in net.nodes if node.is_ready()})
        for key in keys - set(ready):
            twins = [node for node in net.nodes if node.key == key]
            states = [(it.call("/v1/status").json or {}).get("signing") or {} for it in twins]
            if all(it.get("role") == "spare" for it in states):
                for twin, state in zip(twins, states, strict=True):
                    if state["needs_promotion"] and twin.call("/v1/promote", b""):
                        break
        return set(ready) == keys

    began = time.time()
    happens(is_recovered, RECOVERY_S, pause=0.5)
    unready = {str(it): it.readiness().json for it in net.nodes if it.key not in ready}
    net.record.add("recovery", t=began, unready=unready)
    return list(ready.values())


def audit(node, block):
    """Asks for a confirmed block, its header and its slot's list, until the node has them."""
    root, slot, proposer = block

    def is_listed():
        blocks = (node.slot_blocks(slot).json or {}).get("blocks", [])
        return any((it["root"], it["proposer"]) == (root, proposer) for it in blocks)

    questions = {
        "list": is_listed,
        "header": lambda: node.header(root, slot=slot, proposer=proposer),
        "get": lambda: node.fetch(root, 3000),
    }
    began, end = time.time(), time.monotonic() + PATIENCE_S
    for route in questions if proposer else ["get"]:
        happens(questions[route], end - time.monotonic(), pause=0.5)
        node.note("audit", t=began, route_asked=route, **block._asdict())


def strike_and_audit(net, load, nemesis, seed):
    draw, retained = random.Random(seed), net.roster["retained_slots"]
    for _ in range(ROUNDS):
        nemesis.strike(FAULTS_S)
        confirmed, nodes = set(load.confirmed), recover(net)
        owed = sorted(
            (it for it in confirmed if it.slot + retained > load.chain.slot + 30), key=str
        )
        sample = draw.sample(owed, min(len(owed), AUDITED))

        def audit_all(node, sample=sample):
            with ThreadPoolExecutor(10) as pool:
                list(pool.map(lambda block: audit(node, block), sample))

        in_parallel(audit_all, nodes)
    load.stop()
    print(f"faults: {dict(nemesis.counts)}")
    require(len(set(load.confirmed)) >= 20, "the load has confirmed next to nothing")


@pytest.mark.nightly
@pytest.mark.under_load
@pytest.mark.seconds(240)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_faults_under_load(network, seed):
    strike_and_audit(*set_up(network, seed), seed)


@pytest.mark.nightly
@pytest.mark.under_load
@pytest.mark.seconds(240)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_faults_of_paths_under_load(network, seed):
    """One key is behind two sentries, with its spare and clones. The others have two links."""
    sentries, on_backbone = [], []

    def with_paths(*flags, **options):
        net = network(*flags, **options)
        hidden, add_like = net[seed // 2 % 2], net._add_like
        sentries.extend(hide(net, hidden))

        def connect(node):
            if node.key == hidden.key:
                confine(node, sentries)
            else:
                join_backbone([node])
                on_backbone.append(node)
            return node

        for node in (it for it in net if it is not hidden):
            connect(node)
        net._add_like = lambda *arguments: connect(add_like(*arguments))
        return net

    def cut_backbone(node, seconds, _):
        with backbone_cut([node] * (node in on_backbone)):
            time.sleep(seconds)

    def kill_sentries(_, seconds, draw):
        dead = draw.sample(sentries, draw.choice((1, 1, 2)))
        [it.kill() for it in dead]
        time.sleep(seconds)
        [it.start() for it in dead]

    net, load, nemesis = set_up(with_paths, seed)
    nemesis.of_a_node += [cut_backbone] * 5
    nemesis.of_all += [kill_sentries] * 5
    strike_and_audit(net, load, nemesis, seed)
    assert all(it.process.poll() is None for it in sentries)
