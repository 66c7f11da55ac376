"""An operator's steps at random on a key's two hosts. After each, both run, and the key must sign.

Two spares may need a promotion for that.

CI does not run it. Run it with `SEEDS=0-7 tests/run -n 4 -rP tests/random/a_key_with_two_hosts.py`.
`N=12` gives the number of validators, and `TOLD=1` has the chain tell the slots.
"""

import os
import random
import time

import pytest

from regressions.steps import crowd, in_a_loop
from rig import Fault, background, block, happens, in_parallel
from rig.etcd import Etcd

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "0-3").split("-"))
COUNT, IS_TOLD = int(os.environ.get("N", 4)), bool(os.environ.get("TOLD"))
ENDS = ("stop", "stop", "kill")
CHANGES = ("nothing", "backup", "wipe", "new host", "restore", "restore", "copy", "other build")


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_the_key_goes_on_signing(network, swell, release, seed):
    draw, flags = random.Random(seed), ["--told-slots"] * IS_TOLD
    net = crowd(network, COUNT, "--slot-ms", 1000, "--schedule", 0, *flags)
    has_etcd = seed % 3 == 2
    if has_etcd:
        Etcd(net, 1).guard(net[0])
    began, signed, backups, last = time.time(), [], {}, [0]
    hosts = [net[0], net.add_spare(net[0])]

    def slot():
        return 1 + int(time.time() - began) if IS_TOLD else net.slot()

    def offer(node, at):
        if IS_TOLD:
            node.call(f"/v1/slots/{at}", b"")
        if node in hosts and node.offer(at, block(2000)):
            signed.append((at, node))

    def tick():
        if slot() > last[0]:
            last[0] = slot()
            for node in net.running:
                background(offer, node, last[0])

    def signs(seconds):
        since = slot()
        return happens(lambda: any(at > since for at, _ in signed), seconds, 0.2)

    def change(node, how):
        if how == "backup":
            backups[node] = node.disk.back_up()
        elif how == "wipe":
            node.disk.wipe()
        elif how == "new host":
            node.disk.wipe_host()
        elif how == "restore" and backups:
            node.disk.restore(backups.get(node) or next(iter(backups.values())))
        elif how == "copy":
            node.disk.restore(node.disk.back_up())
        elif how == "other build":
            node.build = release if node.build == swell else swell

    in_a_loop(net, tick, 0.05)
    net.up()
    hosts[1].start()
    time.sleep(3)
    stops = []
    while time.time() - began < 150:
        hosts.sort(key=lambda it: it.status()["standby"])
        chosen = draw.choice([hosts[:1], hosts[:1], hosts[1:], hosts[:], hosts[::-1]])
        story = []
        if draw.random() < 0.15:
            chosen[0].disk.fail(Fault.FULL)
            story.append(f"full {hosts.index(chosen[0])}")
            time.sleep(draw.choice((1, 6)))
        for node in chosen:
            end, how = draw.choice(ENDS), draw.choice(CHANGES)
            getattr(node, end)()
            node.disk.mend()
            change(node, how)
            pause = draw.choice((0, 0, 2, 5))
            story.append(
                f"{('active', 'spare')[hosts.index(node)]} {node}: {end}, {how}, {pause} s"
            )
            time.sleep(pause)
        for node in draw.sample(chosen, len(chosen)):
            node.start()
            story.append(f"start {node}{' (old)' * (node.build != swell)}")
            time.sleep(draw.choice((0, 2)))
        start, has_signed = time.time(), signs(32)
        print(story, has_signed, f"{time.time() - start:.0f} s")
        if not has_signed:
            said = in_parallel(lambda it: (it.readiness(), it.status()["signing"]), hosts)
            print("!!! etcd" if has_etcd else "!!! peers", said)
            waiting = [it for it in hosts if "awaits_promotion" in str(it.readiness())]
            if not (waiting and waiting[0].swell("promote").returncode == 0 and signs(32)):
                stops.append(story)
        time.sleep(2)
    assert not stops
