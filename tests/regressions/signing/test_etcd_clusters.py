"""A member of another cluster in `guard`, and what `init` and a restore do to a record."""

import base64
import http.client
import json
import shutil
import time

import pytest

from regressions.signing.guarded import guarded, signing
from regressions.steps import restart
from rig import block, happens, in_parallel, require, until
from rig.etcd import Etcd


def comes_back_alone(etcd, member, backup=None):
    """The member has lost its disk. It starts as a cluster of one: empty, or from a snapshot."""
    shutil.rmtree(member.data)
    alone = ["--initial-cluster", f"{member.name}={member.peer_url}"]
    if backup:
        etcd.must("snapshot", "restore", backup, *member.identity(), *alone)
    member.start(*alone)
    until(lambda: not etcd.ctl("get", "a", member=member).returncode, 20, "it does not start")


def lose_first_member(etcd):
    first, second, _ = etcd.members
    first.kill()
    until(lambda: not etcd.ctl("get", "a", member=second).returncode, 20, "etcd has no leader")
    return first, second


@pytest.mark.bug("C180")
def test_one_member_that_comes_back_empty_stops_no_key(network, trigger):
    net, etcd = guarded(network)
    node = net[0]
    node.publish(1, block())
    first, second = lose_first_member(etcd)
    if trigger:
        comes_back_alone(etcd, first)
    node.restart()
    net.advance(2)
    require("/id" in etcd.must("get", "--prefix", "--keys-only", "/swell/", member=second))
    assert node.insist(2, block(), 25), signing(node)["guard_fault"]


@pytest.mark.bug("S52")
def test_one_member_that_is_restored_alone_lets_no_slot_be_signed_twice(network, trigger):
    """The cluster itself loses nothing. The snapshot is fresh, and is taken from a sound member."""
    net, etcd = guarded(network)
    active = net[0]
    active.publish(1, block())
    first, second = lose_first_member(etcd)
    net.advance(2)
    require(active.insist(2, block(), 20, wait="dispersed"))
    if trigger:
        backup = etcd.folder / "backup"
        etcd.must("snapshot", "save", backup, member=second)
        comes_back_alone(etcd, first, backup)

    # The active node signs slot 3 and crashes before a peer has the header.
    net.advance(3)
    with net.links.cut([active]):
        root = require(active.insist(3, block(), 10)).root
        active.kill()
    successor = net.add_spare(active).start()
    successor.advance(3)
    happens(successor.is_ready, 30)
    again = successor.offer(3, block())
    assert not again, f"slot 3 has the roots {root} and {again.root}"


@pytest.mark.bug("S53")
def test_a_second_init_frees_no_slot_whose_claim_the_first_has_deleted(network, trigger):
    net, _ = guarded(network)
    node = net[0]
    node.publish(1, block())
    net.advance(2)
    with net.links.cut([node]):
        root = require(node.insist(2, block(), 5)).root
        node.kill()
    node.disk.wipe()
    if trigger:
        require(node.swell("guard", "init", "--floor", 10).returncode == 0)
    said = node.swell("guard", "init", "--floor", 2)
    print(said.stdout)
    if said.returncode == 0:
        node.start().advance(2)
        again = node.insist(2, block(), 30)
        assert not again, f"slot 2 has the roots {root} and {again.root}"


CLAIMS = 600_000


def add_claims(etcd, node, count):
    """Writes what the node would have written for so many blocks, 128 in each transaction."""
    name = next(
        it for it in etcd.must("get", "--prefix", "--keys-only", "/").split() if "/id" in it
    )
    prefix, value = name.removesuffix("id"), base64.b64encode(b"ab" * 32).decode()

    def write(firsts):
        connection = http.client.HTTPConnection(etcd.members[0].address, timeout=60)
        for first in firsts:
            names = (f"{prefix}slots/{slot:020}" for slot in range(first, min(first + 128, count)))
            puts = [{"key": base64.b64encode(it.encode()).decode(), "value": value} for it in names]
            body = json.dumps({"success": [{"request_put": it} for it in puts]})
            connection.request("POST", "/v3/kv/txn", body)
            reply = connection.getresponse()
            require(reply.read() and reply.status == 200, "etcd takes no claims")

    in_parallel(write, [range(128 * nth, count, 128 * 4) for nth in range(4)])


def resident_mb(member):
    with open(f"/proc/{member.process.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if "VmHWM" in line) // 1000


@pytest.mark.bug("C190")
@pytest.mark.seconds(50)
@pytest.mark.nightly
def test_init_clears_the_claims_of_six_weeks(network, trigger):
    """600,000 blocks are six weeks of 6 s slots, or two days of 250 ms."""
    net = network(1, "--told-slots")
    etcd, node = Etcd(net, 1).guard(net[0]), net[0]
    add_claims(etcd, node, CLAIMS if trigger else 1000)
    print(f"etcd has had {resident_mb(etcd.members[0])} MB")
    for _ in range(3):
        began = time.monotonic()
        said = node.swell("guard", "init", "--floor", CLAIMS)
        took = time.monotonic() - began
        print(f"{took:.1f} s, {resident_mb(etcd.members[0])} MB: {said.stdout}")
        if said.returncode == 0:
            break
        time.sleep(10)
    assert said.returncode == 0, said.stdout
    node.start().advance(CLAIMS)
    assert node.insist(CLAIMS, block(), 20)


@pytest.mark.bug("C186")
@pytest.mark.nightly
def test_a_chain_with_rounds_goes_on_after_its_etcd_is_restored(network, trigger):
    """All four keys share one etcd. In the control, the nodes only restart."""
    net = network(4, "--told-slots", "--told-proposers", "--rounds-per-height", 1000)
    etcd = Etcd(net, count=1).guard(*net[:])
    net.start().advance(5000, proposer=net[0])
    net.wait_ready()[0].publish(5000, block())
    backup = etcd.back_up()
    net.advance(6000, proposer=net[1])
    for node in net:
        node.stop()
    if trigger:
        etcd.restore(backup)
        etcd.guard(*net[:])
    restart(net, net[:])
    for slot in range(6001, 6021):
        net.advance(slot, proposer=net[slot % 4])
        if reply := net[slot % 4].insist(slot, block(), 2):
            break
    assert reply


@pytest.mark.bug("C187")
def test_a_running_node_with_a_password_takes_up_a_restored_etcd(network, trigger):
    """A token holds the index of etcd's log at the login. A restored cluster begins a new log, and
    does not answer a request until that log has reached the token's index."""
    net = network(4, "--told-slots", schedule=[0])
    etcd, node = Etcd(net), net[0]
    # The cluster has been in use for a while.
    in_parallel(lambda _: [etcd.must("put", "/other", "x") for _ in range(25)], range(4))
    etcd.add_user("validator", "secret", node)
    (node.home / "password").touch(0o600)
    (node.home / "password").write_text("secret\n")
    etcd.guard(node, guard_user="validator", guard_password_file="password")
    net.start().advance(1)
    net.wait_ready()
    until(lambda: "enrolment" in etcd.entries(node), 30, "the key is not enrolled")
    node.publish(1, block())

    if trigger:
        etcd.restore(etcd.back_up())
    said = node.swell("guard", "init", "--floor", 3)
    require(said.returncode == 0, said.stdout)

    net.advance(3)
    reply = node.insist(3, block(), 30)
    if not reply:
        fault = signing(node)["guard_fault"]
        node.restart()
        net.advance(3)
        node.wait_ready()
        net.advance(9)
        require(node.insist(9, block(), 20), "a restart does not help, so etcd may be at fault")
        raise AssertionError(f"it signs only after a restart: {fault}")


@pytest.mark.bug("S52")
def test_a_record_of_the_last_release_is_bound_to_most_members(network, release, swell):
    """The lone member's snapshot is from before the upgrade, and so names no cluster."""
    net, etcd = guarded(network, build=release)
    node, backup = net[0], etcd.back_up()
    first, second = lose_first_member(etcd)
    with net.links.cut([node]):
        root = require(node.insist(1, block(), 10)).root
        node.kill()
    comes_back_alone(etcd, first, backup)
    node.disk.wipe_host()
    node.build = swell
    node.start().advance(1)
    again = node.wait_ready().offer(1, block())
    assert not again, f"slot 1 has the roots {root} and {again.root}"
    net.advance(4)
    assert node.insist(4, block(), 20)
    names = ("get", "--prefix", "--keys-only", "/swell/")
    assert happens(lambda: "/cluster" in etcd.must(*names, member=second), 10)
    assert f"{first.address} belongs to another etcd cluster" in node.swell("doctor").stdout


@pytest.mark.bug("S52")
def test_a_member_that_is_forced_to_be_a_new_cluster_gives_no_slot(network, trigger):
    """Such a member keeps its data and its cluster's id. It would end any other that reached it."""
    net, etcd = guarded(network)
    node = net[0]
    first, second = lose_first_member(etcd)
    node.stop()
    if trigger:
        etcd.isolate(first)
        first.start("--force-new-cluster")
        until(lambda: not etcd.ctl("get", "a", member=first).returncode, 20, "it does not start")
    node.start().advance(1)
    assert node.insist(1, block(), 20), signing(node)
    names = etcd.must("get", "--prefix", "--keys-only", "/swell/", member=second)
    assert f"slots/{1:020}" in names, "only the lone member knows of the signature"
