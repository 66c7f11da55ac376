"""Two keys have spares, and all nodes meet ordinary faults. An operator promotes a spare only while
its twin is off. No slot may get two roots, and both keys must sign again after each round.

    SEEDS=100-107 tests/run -n 4 -rP tests/random/test_spares_under_faults.py

Each node's clock, or the chain that tells it its slots, is up to two slots behind the others.
"""

import collections
import os
import random
import time

import pytest

from regressions.signing.twins import begin, promote, start_spare
from regressions.steps import in_a_loop
from rig import background, block, happens

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "0-0").split("-"))
ROUNDS, FAULTS_S, RECOVERY_S = 3, 45, 90
KINDS = ["part", "one way", "heal", "heal", "kill", "stop", "restart", "pause", "start"]
KINDS += ["wipe", "wipe host", "skew"]


class Run:
    """The network, its load, and the roots that each slot has got."""

    def __init__(self, net, guard, is_told, rng):
        self.net, self.is_told, self.rng = net, is_told, rng
        slot = 2 if is_told else None
        for node in net:
            node.clock.skew(0)
        begin(net, guard, keys=(0, 1), slot=slot)
        self.pairs = [[it, start_spare(it, slot)] for it in net[:2]]
        self.roots, self.began = collections.defaultdict(set), time.monotonic()
        self.lags, self.backups = collections.Counter(), {}
        for node in net.nodes if is_told else []:
            in_a_loop(net, lambda it=node: it.call(f"/v1/slots/{self.slot(it)}", b""), 0.3)
        for key, pair in enumerate(self.pairs):
            for node in pair:
                for streams in (False, True):
                    in_a_loop(net, lambda it=(node, key, streams): self.offer(*it), 0.5)

    def slot(self, node=None):
        told = 5 + int(time.monotonic() - self.began)
        return (told if self.is_told else self.net.slot()) - self.lags[node]

    def offer(self, node, key, streams):
        wanted = self.slot(node) + random.randrange(2)
        wanted += (wanted - key) % 2
        try:
            if streams:
                reply = node.open_stream(wanted).write(block(2000)).finish()
            else:
                reply = node.offer(wanted, block(2000))
        except OSError:
            return
        if reply:
            self.roots[wanted].add(reply.root)

    def start_all(self):
        self.net.start(nodes=[it for it in self.net.nodes if not it.is_running])

    def strike(self):
        net, rng = self.net, self.rng
        hosts = [it for pair in self.pairs for it in pair]
        kind, node = rng.choice(KINDS), rng.choice(rng.choice([hosts, net.nodes]))
        side = rng.sample(net.nodes, rng.randint(1, len(net.nodes) // 2))
        print(round(time.monotonic() - self.began), kind, node, side)
        if kind in ("part", "one way", "heal"):
            net.links.heal()
            if kind != "heal":
                rest = [it for it in net.nodes if it not in side]
                net.links.cut(side, rest, one_way=kind == "one way")
        elif kind == "start" or not node.is_running:
            self.start_all()
        elif kind == "skew":
            self.lags[node] = rng.randrange(3)
            if not self.is_told:
                node.clock.skew(-self.lags[node])
        elif kind == "pause":
            with node.paused():
                time.sleep(rng.choice([1, 4, 25]))
        elif kind == "restart":
            node.stop()
            self.backups[node] = node.disk.back_up()
            node.start()
        elif kind in ("wipe", "wipe host"):
            node.kill()
            if kind == "wipe host":
                node.disk.wipe_host()
            elif node in self.backups:
                node.disk.restore(self.backups[node])
            else:
                node.disk.wipe()
            node.start()
        else:
            node.stop() if kind == "stop" else node.kill()
            for pair in (it for it in self.pairs if node in it):
                background(promote, pair[pair[0] is node]).result()

    def signs_again(self):
        """Ends all faults but the skews. Where both hosts of a key are spares, one is promoted."""
        self.net.links.heal()
        self.start_all()
        calm = self.slot() + 3

        def has_signed():
            for pair in self.pairs:
                if all(it.status()["signing"]["role"] == "spare" for it in pair):
                    any(promote(it) for it in pair)
            return len({it % 2 for it in self.roots.copy() if it > calm}) == 2

        return happens(has_signed, RECOVERY_S, pause=1)


@pytest.mark.nightly
@pytest.mark.seconds(240)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("count", [4, 12])
@pytest.mark.parametrize("guard", ["peers", "etcd"])
@pytest.mark.parametrize("is_told", [False, True], ids=["by clock", "told"])
def test_two_keys_with_spares_under_ordinary_faults(network, trigger, guard, is_told, count, seed):
    rng = random.Random(f"{seed} {guard} {is_told} {count}")
    net = network(count, "--slot-ms", 1000, *["--told-slots"] * is_told, schedule=[0, 1])
    run = Run(net, guard, is_told, rng)
    for _ in range(ROUNDS):
        end = time.monotonic() + FAULTS_S
        while trigger and time.monotonic() < end:
            time.sleep(rng.choice([0.2, 1, 3, 6, 12]))
            run.strike()
        signs = run.signs_again()
        assert not {it: both for it, both in run.roots.copy().items() if len(both) > 1}
        assert signs, [(it, it.readiness()) for it in net.nodes]
    print(len(run.roots), "slots were signed")
