"""Two processes of a key start, stop and lose peers, while the chain offers both every block."""

import collections
import os
import random
import subprocess
import sys
import time

import pytest

from regressions.signing.twins import (
    GRANT_WAIT_S,
    begin,
    either_guard,
    is_active,
    promote,
    race,
    signs_soon,
    stands_by,
)
from regressions.steps import in_a_loop
from rig import background, block, delay, happens, require, until

pytestmark = either_guard


def active_and_spare(twins):
    """Waits until one signs and the other stands by."""

    def are_settled():
        return any(map(stands_by, twins)) and any(it.is_ready() for it in twins)

    assert happens(are_settled, 60), [it.readiness() for it in twins]
    return sorted(twins, key=stands_by)


@pytest.mark.bug("S2")
@pytest.mark.seconds(120)
def test_twins_that_have_one_far_peer_in_common_do_not_both_sign(network, guard, trigger):
    """The active process loses every peer but one, which is 100 ms from the spare. So the spare
    hears a quorum before it hears its twin. It has a new disk at each start."""
    net = begin(network(7, "--slot-ms", 200, "--schedule", 0), guard)
    require(signs_soon(net[0], 10), "the active process does not sign")
    spare, relay = net.add_spare(net[0]), net[6].port - delay.PORT_OFFSET
    command = [sys.executable, "-P", delay.__file__, 0.1, relay]
    net.sandbox.spawn(*command, stdout=subprocess.PIPE).stdout.readline()
    far = net.folder / "far.toml"
    far.write_text(net.roster.path.read_text().replace(f":{net[6].port}", f":{relay}"))
    if trigger:
        net.links.cut([net[0]], net[1:6])
    signers = race([net[0]], 18)
    for seconds in (8, 8, 8, GRANT_WAIT_S):
        spare.stop()
        spare.disk.wipe_host()
        spare.start("--roster", far)
        signers |= race([net[0], spare], seconds)
    require(signers, "neither process signs")


@pytest.mark.bug("S2")
@pytest.mark.seconds(180)
def test_a_node_that_restarts_at_once_does_not_sign_beside_its_spare(network, guard, trigger):
    """Its key has 5 of the 11 stake, so three peers are a quorum for each process. It is back after
    a second, or just as the spare takes over, and in the control after 5 s."""
    net = network(7, "--slot-ms", 100, "--schedule", 0, stakes=[5, *[1] * 6])
    twins = [begin(net, guard)[0], net.add_spare(net[0]).start()]
    end, rng, turn = time.monotonic() + 150, random.Random(0), 0
    while time.monotonic() < end:
        active, spare = active_and_spare(twins)
        until(lambda it=active: len(it.status()["peers"]) == 6, 30, "links are missing")
        time.sleep(rng.uniform(1, 2))
        require(signs_soon(active, 10), "the active process does not sign")
        active.kill()
        promotion, turn = background(promote, spare), turn + 1
        time.sleep(rng.uniform(*(0.8, 1.2) if turn % 2 else (2, 3.5)) if trigger else 5)
        active.start()
        race(twins, 3)
        promotion.result()
        active_and_spare(twins)[1].restart()


@pytest.mark.bug("S2")
@pytest.mark.seconds(150)
def test_a_returning_node_does_not_sign_beside_its_spare_by_peers_behind_nat(
    network, guard, trigger
):
    """Three of six have no address. They can dial only the first process, and may give it a quorum
    before it has dialled any peer that it shares with the spare."""
    net = network(6, "--slot-ms", 200, "--schedule", 0)
    net.hide(net[3:] if trigger else [])
    first, spare = begin(net, guard)[0], net.add_spare(net[0])
    for downtime in (3.5, 3.5, 3.8, 3.3, 4.2, 7):
        first.wait_ready()
        time.sleep(5)
        spare.start()
        until(lambda: stands_by(spare), 20, "the spare does not stand by")
        time.sleep(5)
        first.stop()
        time.sleep(downtime)
        require(is_active(spare), "the spare has not taken over")
        first.start()
        race([first, spare], 4)
        spare.stop()


def disturb(net, hosts, rng):
    peers = net[1:]
    kind = rng.choice(["part", "part", "heal", "kill", "stop", "pause", "peer"])
    node = rng.choice(peers if kind == "peer" else hosts)
    side, stays_down = rng.sample(peers, rng.randint(0, 4)), rng.random() < 0.3
    print(kind, node, side if kind == "part" else "")
    if kind in ("part", "heal"):
        net.links.heal()
        if kind == "part":
            net.links.partition([hosts[0], *side], [hosts[1], *set(peers) - set(side)])
    elif not node.is_running:
        node.start()
    elif kind == "pause":
        with node.paused():
            time.sleep(5)
    else:
        node.stop() if kind == "stop" else node.kill()
        if kind == "peer" or not stays_down:
            node.start()


@pytest.mark.bug("S16")
@pytest.mark.seconds(150)
@pytest.mark.parametrize("is_told", [False, True], ids=["by clock", "told"])
def test_random_faults_of_two_hosts_bring_no_second_signature(network, guard, trigger, is_told):
    """For 100 s the hosts are killed, stopped, paused and parted, and their peers restarted. Both
    are promoted after each fault. In the end one must sign again. $SEED gives another history."""
    rng = random.Random(f"{os.environ.get('SEED', 0)} {is_told}")
    net = network(5, "--slot-ms", 500, "--schedule", 0, *["--told-slots"] * is_told)
    begin(net, guard, slot=1 if is_told else None)
    hosts, roots = [net[0], net.add_spare(net[0])], collections.defaultdict(set)
    began = time.monotonic()

    def slot():
        return 2 + int((time.monotonic() - began) / net.slot_s) if is_told else net.slot()

    def offer(node, ahead):
        wanted = slot() + ahead
        if reply := node.offer(wanted, block(2000)):
            roots[wanted].add(reply.root)

    for node in net.nodes if is_told else []:
        in_a_loop(net, lambda it=node: it.call(f"/v1/slots/{slot()}", b""), 0.1)
    for host in hosts:
        in_a_loop(net, lambda it=host: offer(it, 0), 0.1)
        in_a_loop(net, lambda it=host: offer(it, 1), 0.1)
    until(lambda: roots, 30, "the chain does not start")
    if trigger:
        net.links.cut([net[0]])
    hosts[1].start()
    while trigger and time.monotonic() < began + 100:
        time.sleep(rng.choice([1, 3, 6, 26]))
        disturb(net, hosts, rng)
        for host in hosts:
            background(promote, host)
    net.links.heal()
    net.start(nodes=[host for host in hosts if not host.is_running])
    calm = slot() + 2
    signs_again = happens(lambda: max(roots.copy()) > calm, 60)
    assert not [slot for slot, signed in roots.copy().items() if len(signed) > 1]
    assert signs_again, [host.readiness() for host in hosts]
