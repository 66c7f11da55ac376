"""The manual's restart and restore, where keys have spares."""

import time

import pytest

from regressions.signing.twins import begin, signs_soon, start_spare, wait_standby
from regressions.steps import crowd
from rig import block, happens, in_parallel, require, until


def add_spare(node, advertises):
    spare = node.network.add_spare(node)
    if advertises:
        spare.configure(advertise=[spare.address])
    wait_standby(spare.start())
    time.sleep(1)
    return spare


def restart_by_the_manual(node, spare):
    """Says whether both hosts have passed the manual's check."""
    node.restart()
    return not any(it.swell("status", "--wait-ready", 30).returncode for it in (node, spare))


def at_night(*values):
    return pytest.param(*values, marks=pytest.mark.nightly)


@pytest.mark.bug("C510")
@pytest.mark.parametrize(
    ("count", "spared", "guard"),
    [(4, 3, "peers"), at_night(4, 3, "etcd"), at_night(12, 7, "peers"), at_night(12, 7, "etcd")],
)
def test_keys_go_on_after_a_rolling_restart_beside_plain_spares(
    network, trigger, guard, count, spared
):
    """Each restart leaves the key with its spare. The control's spares advertise."""
    net = crowd(network, count, "--slot-ms", 1000, "--proposers-per-slot", "all")
    begin(net, guard, keys=range(spared))
    pairs = [(node, add_spare(node, advertises=not trigger)) for node in net[:spared]]
    for node, spare in pairs:
        assert restart_by_the_manual(node, spare)
    keys = [*pairs, *((node,) for node in net[spared:])]

    def signs(hosts):
        ready = [it for it in hosts if it.is_ready()]
        return any(it.offer(net.slot(), block(), wait="dispersed") for it in ready)

    assert happens(lambda: all(map(signs, keys)), 30, 1)


@pytest.mark.bug("C511")
@pytest.mark.parametrize(("count", "down"), [(6, 2), at_night(12, 4)])
def test_a_clean_handover_needs_no_more_than_a_quorum(network, trigger, count, down):
    net = crowd(network, count, "--slot-ms", 1000, "--schedule", 0).up()
    node, spare = net[0], add_spare(net[0], advertises=True)
    for absent in net[1 : down + trigger]:
        absent.stop()
    until(lambda: node.offer(net.slot(), block()), 10, "the key does not sign")
    node.restart()
    assert signs_soon(spare, 30)


@pytest.mark.bug("C512")
@pytest.mark.seconds(50)
@pytest.mark.parametrize(("count", "guarded"), [(4, 2), at_night(12, 6)])
def test_a_clean_restart_waits_for_no_grants_after_others_restarts(
    network, trigger, count, guarded
):
    net = crowd(network, count, "--slot-ms", 1000, "--schedule", 0)
    begin(net, "etcd", keys=range(1, guarded + 1))
    pairs = [(node, add_spare(node, advertises=True)) for node in net[1 : guarded + 1]]
    time.sleep(23)
    for node, spare in pairs:
        require(restart_by_the_manual(node, spare), f"{node} or its spare is not ready")
    time.sleep(0 if trigger else 23)
    assert happens(net[0].restart().is_ready, 8), net[0].readiness()


@pytest.mark.bug("O512")
def test_either_of_two_spares_can_be_promoted(network, trigger):
    """A node that stops beside a spare has a spare's disk, so its backup is a spare's."""
    node = network(4, "--slot-ms", 500, schedule=[0]).up()[0]
    spare = start_spare(node)
    node.stop()
    backup = node.disk.back_up()
    spare.wait_ready()
    wait_standby(node.start())
    time.sleep(1)
    spare.stop()
    node.wait_ready()
    wait_standby(spare.start())
    time.sleep(1)
    node.kill()
    node.disk.restore(backup)
    hosts = (node.start(), spare)

    def reasons():
        return {host.readiness().json.get("reason"): host for host in hosts}

    until(lambda: set(reasons()) == {"standby", "awaits_promotion"}, 20, "the two do not settle")
    time.sleep(5)
    require(all(it.status()["signing"]["role"] == "spare" for it in hosts), "one is active")
    chosen = reasons()["standby" if trigger else "awaits_promotion"]
    done = chosen.swell("promote")
    assert done.returncode == 0, done.stdout
    assert signs_soon(chosen, 40)


@pytest.mark.bug("C513")
@pytest.mark.parametrize("guard", ["peers", at_night("etcd")])
def test_a_spare_that_was_left_draining_does_not_stop_its_key(network, trigger, guard):
    net = begin(network(4, "--slot-ms", 500, "--schedule", 0), guard)
    node, spare = net[0], add_spare(net[0], advertises=True)
    if trigger:
        spare.swell("drain", "--timeout", 2)
    assert spare.swell("status", "--wait-ready", 3).returncode == trigger
    assert ("draining" in spare.swell("doctor").stdout) == trigger
    node.restart()
    assert signs_soon(node if trigger else spare, 30)


@pytest.mark.open
@pytest.mark.nightly
@pytest.mark.bug("C403")
def test_every_key_signs_after_all_active_nodes_restart_at_once(network, trigger):
    """Each key has a spare that advertises. The control restarts one node after another."""
    net = crowd(network, 4, "--slot-ms", 1000, "--proposers-per-slot", "all").up()
    pairs = [(node, add_spare(node, advertises=True)) for node in net]
    time.sleep(3)
    if trigger:
        in_parallel(lambda node: node.restart(), net)
    for node, spare in [] if trigger else pairs:
        require(restart_by_the_manual(node, spare), f"{node} or its spare is not ready")
    time.sleep(10)

    def signs(pair):
        return happens(lambda: any(it.offer(net.slot(), block(2000)) for it in pair), 50, 0.5)

    assert all(in_parallel(signs, pairs))
