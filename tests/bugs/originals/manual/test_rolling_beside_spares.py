"""The manual's rolling restart, where many keys have spares."""

import time

import pytest

from regressions.signing.twins import begin, signs_soon, wait_standby
from regressions.steps import crowd
from rig import block, happens, require


def add_spare(node, advertises):
    spare = node.network.add_spare(node)
    if advertises:
        spare.configure(advertise=[spare.address])
    wait_standby(spare.start())
    time.sleep(1)
    return spare


def restart_by_the_manual(node, *others):
    node.restart()
    for host in (node, *others):
        require(host.swell("status", "--wait-ready", 60).returncode == 0, f"{host} is not ready")


@pytest.mark.parametrize(("count", "guarded"), [(4, 2), (12, 6)])
def test_a_clean_restart_waits_for_no_grants_after_others_restarts(
    network, trigger, count, guarded
):
    net = crowd(network, count, "--slot-ms", 1000, "--schedule", 0)
    begin(net, "etcd", keys=range(1, guarded + 1))
    spares = [add_spare(node, advertises=True) for node in net[1 : guarded + 1]]
    time.sleep(23)
    for node, spare in zip(net[1:], spares, strict=False):
        restart_by_the_manual(node, spare)
    time.sleep(0 if trigger else 23)
    began = time.monotonic()
    net[0].restart()
    time.sleep(2)
    reason = net[0].readiness()
    net[0].wait_ready()
    assert time.monotonic() - began < 6, reason


@pytest.mark.parametrize("guard", ["peers", "etcd"])
@pytest.mark.parametrize(("count", "spared"), [(4, 3), (12, 6), (12, 7)])
def test_keys_go_on_after_a_rolling_restart_beside_plain_spares(
    network, trigger, guard, count, spared
):
    """Each restart leaves the key with its spare. The control's spares advertise."""
    net = crowd(network, count, "--slot-ms", 1000, "--proposers-per-slot", "all")
    begin(net, guard, keys=range(spared))
    spares = [add_spare(node, advertises=not trigger) for node in net[:spared]]
    for node, spare in zip(net, spares, strict=False):
        node.restart()
        codes = [it.swell("status", "--wait-ready", 30).returncode for it in (node, spare)]
        if any(codes):
            print(f"the recipe fails at {node}: {codes}")
            break
    hosts = [*net, *spares]

    def has_block(key):
        replies = [it.offer(net.slot(), block(), wait="dispersed") for it in hosts if it.key == key]
        print(key[:8], replies if not any(replies) else "signs")
        return any(replies)

    time.sleep(25 * trigger)
    print([(it.number, it.readiness().json.get("reason")) for it in hosts if not it.is_ready()])
    stopped = [it for it in net if not happens(lambda it=it: has_block(it.key), 3, 1)]
    assert not stopped
    assert all(
        node.is_ready() or spare.is_ready() for node, spare in zip(net, spares, strict=False)
    )


@pytest.mark.parametrize(("count", "down"), [(6, 2), (12, 4)])
def test_a_clean_handover_needs_no_more_than_a_quorum(network, trigger, count, down):
    net = crowd(network, count, "--slot-ms", 1000, "--schedule", 0).up()
    node, spare = net[0], add_spare(net[0], advertises=True)
    for absent in net[1 : down + trigger]:
        absent.stop()
    time.sleep(3)
    require(node.is_ready() and node.offer(net.slot(), block()), "the key does not sign")
    node.restart()
    has_signed = signs_soon(spare, 30)
    if not has_signed:
        print(spare.swell("promote").stdout, signs_soon(spare, 30))
    assert has_signed


@pytest.mark.parametrize("guard", ["peers", "etcd"])
def test_a_spare_that_was_left_draining_does_not_stop_its_key(network, trigger, guard):
    net = begin(network(4, "--slot-ms", 500, "--schedule", 0), guard)
    node, spare = net[0], add_spare(net[0], advertises=True)
    if trigger:
        spare.swell("drain", "--timeout", 2)
    is_warned = spare.swell("status", "--wait-ready", 3).returncode
    is_warned = is_warned or "drain" in spare.swell("doctor").stdout
    restart_by_the_manual(node)
    assert is_warned or signs_soon(spare, 15) or signs_soon(node, 5)
