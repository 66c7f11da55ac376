"""Keys and chains that stop, though every rule of the manual is kept."""

import time

import pytest

from regressions.signing.twins import begin, wait_standby
from regressions.steps import crowd
from rig import block, happens, in_parallel, require
from rig.etcd import Etcd

ALL = ("--proposers-per-slot", "all")


def stopped(net, keys, seconds, slot=None):
    """The keys, each a tuple of hosts, that sign nothing: in the told slot, or by the clock."""

    def signs(hosts):
        data = block(2000)

        def offer(host):
            return host.offer(slot or net.slot(), data if slot else block(2000), timeout_ms=1500)

        return happens(lambda: any(map(offer, hosts)), seconds, 0.5)

    found = [hosts for hosts, ok in zip(keys, in_parallel(signs, keys), strict=True) if not ok]
    print({node.number: (node.readiness().json or {}).get("reason") for node in net.running})
    return found


def add_spare(node, slot=None):
    spare = node.network.add_spare(node)
    spare.configure(advertise=[spare.address])
    spare.start()
    if slot:
        spare.advance(slot)
    wait_standby(spare)
    return spare


def told(network, count, guard):
    net = crowd(network, count, "--told-slots", *ALL)
    if guard == "etcd":
        Etcd(net, count=1).guard(*net)
    net.start().advance(4)
    for node in net.wait_ready():
        node.publish(4, block())
    return net


@pytest.mark.parametrize("count", [4, 6])
def test_a_first_host_behind_nat_signs_with_one_validator_down(network, trigger, count):
    """Validators 0 and 1 have addresses. Validator 1 is down, but in the control."""
    net = crowd(network, count, "--slot-ms", 1000, *ALL, behind_nat=range(2, count))
    net.start(nodes=[node for node in net if node.number != 1 or not trigger])
    assert not stopped(net, [(node,) for node in net.running], 35)


def test_a_restart_before_a_wipe_keeps_the_told_slot(network, trigger):
    """The node crashes, is restarted, and crashes again before its chain has told it the slot."""
    net = begin(network(4, "--told-slots", "--schedule", 0), slot=4)
    net.advance(5)
    time.sleep(1)
    net[0].kill()
    if trigger:
        net[0].start()
        time.sleep(2)
        net[0].kill()
    net[0].disk.wipe()
    net[0].start().advance(5)
    assert not stopped(net, [(net[0],)], 25, 5)


@pytest.mark.parametrize("order", ["together", "rolling"])
@pytest.mark.parametrize("guard", ["peers", "etcd"])
def test_every_key_signs_after_all_active_nodes_restart(network, trigger, guard, order):
    """Each key has a spare that advertises. In the control the last key has none."""
    net = begin(crowd(network, 4, "--slot-ms", 1000, *ALL), guard, keys=range(4))
    keys = [(it, add_spare(it)) if trigger or it.number < 3 else (it,) for it in net]
    time.sleep(3)
    if order == "together":
        in_parallel(lambda node: node.restart(), net)
    else:
        for hosts in keys:
            hosts[0].restart()
            for host in hosts:
                host.swell("status", "--wait-ready", 10)
    time.sleep(5)
    assert not stopped(net, keys, 40)


@pytest.mark.parametrize("timeouts", [False, True])
@pytest.mark.parametrize(("count", "moved"), [(4, 3), (7, 5), (7, 6)])
def test_most_keys_move_at_once_with_etcd(network, trigger, count, moved, timeouts):
    net = told(network, count, "etcd")
    keys = [(node, add_spare(node, 4)) for node in net[:moved]] + [(it,) for it in net[moved:]]
    time.sleep(24)
    if trigger:
        in_parallel(lambda node: node.stop(), net[:moved])
        net.start(nodes=net[:moved])
    else:
        for node, spare in keys[:moved]:
            node.stop()
            spare.wait_ready()
            node.start()
    time.sleep(5)
    slot = 20 if timeouts else 5
    for step in range(5, slot + 1):
        net.advance(step)
        time.sleep(0.5)
    assert not stopped(net, keys, 30, slot)


@pytest.mark.parametrize(("count", "restarted"), [(10, 1), (10, 2), (12, 3)])
def test_a_restart_beside_a_silent_spare_stops_no_key(network, trigger, count, restarted):
    """Half are behind NAT, and three with addresses are down. The control restarts nobody."""
    half = count // 2
    net = crowd(network, count, "--slot-ms", 1000, *ALL, behind_nat=range(half, count)).up()
    spares = [add_spare(node) for node in net[:restarted]]
    time.sleep(2)
    for node in (*spares, *net[half - 3 : half]):
        node.stop()
    keys = [(node,) for node in net.running]
    time.sleep(3)
    require(not stopped(net, keys, 15), "keys have stopped before the restart")
    for node in net[: restarted * trigger]:
        happens(node.restart().is_ready, 10)
    time.sleep(25)
    assert not stopped(net, keys, 15)


@pytest.mark.parametrize("successor", ["spare", "new host"])
def test_one_false_slot_costs_a_successor_one_turn(network, trigger, successor):
    """One host's chain tells it slot 1,000, which it signs. The operator stops that host."""
    net = begin(network(4, "--told-slots", "--schedule", 0), slot=4)
    node = add_spare(net[0], 4) if successor == "spare" else net[0]
    time.sleep(2)
    net[0].advance(1000)
    if trigger:
        require(net[0].insist(1000, block(), 5), "the false slot is not signed")
    net[0].stop()
    if successor == "new host":
        node.disk.wipe_host()
        node.start()
    net.advance(20)
    time.sleep(3)
    net.advance(30)
    require(node.insist(30, block(), 40), "the successor does not sign")
    lost = []
    for slot in (800, 850, 900, 950, 990, 1010):
        net.advance(slot)
        lost += [] if node.insist(slot, block(), 4) else [slot]
    assert not lost
