"""`swell guard init`, the id beside the key, credentials, and an etcd that has lost something."""

import shutil

import pytest

from regressions.signing.guarded import guarded, signing
from rig import block, happens, require, until
from rig.etcd import Etcd

pytestmark = pytest.mark.second_signature


def refuses_with(node, slot, words):
    """True if a publish, the status, the metrics and `doctor` all name this fault of the guard."""
    until(lambda: words in (signing(node)["guard_fault"] or ""), 15, f"no fault says {words!r}")
    reply, doctor = node.offer(slot, block()), node.swell("doctor")
    assert (reply.status, reply.error) == (503, "guard_unavailable"), reply
    assert words in reply["message"] and node.metric("swell_guard_healthy") == 0
    assert doctor.returncode == 1 and words in doctor.stdout and words in node.log()
    return True


def test_a_node_never_makes_its_guard_and_takes_it_up_once_it_is_made(network):
    net = network(4, "--told-slots", schedule=[0])
    etcd, node = Etcd(net), net[0]
    node.flags = ["--guard", etcd.url]
    net.start().advance(1)
    net.wait_ready(net[1:])
    assert refuses_with(node, 1, "key.guard-id has no id") and not etcd.entries(node)

    said = node.swell("guard", "init", "--guard", etcd.url)
    assert said.returncode == 0 and "from slot 2 on" in said.stdout
    net.advance(2)
    assert node.insist(2, block(), 30) and node.offer(1, block()).error == "already_signed"


def test_a_key_with_an_id_does_not_start_without_its_guard(network):
    net = network(4, "--told-slots")
    Etcd(net, 1).guard(net[0])
    net[0].configure(guard=None)
    for flags in ([], ["--guard", "peers"], ["--guard", "local"]):
        assert not net[0].try_start(*flags)
    assert net[0].log().count("has a shared guard") == 3
    assert "has a shared guard" in net[0].swell("doctor").stdout


def test_a_node_signs_nothing_through_a_record_with_another_id_or_none(network):
    net, etcd = guarded(network)
    node, other = net[0], net.add_spare(net[0])
    node.publish(1, block())
    require(other.swell("guard", "init", "--floor", 2).returncode == 0)
    net.advance(2)
    assert refuses_with(node, 2, "another id")
    shutil.copy(other.home / "key.guard-id", node.home)
    assert node.insist(2, block(), 10)
    etcd.must("del", "--prefix", "/swell/")
    net.advance(3)
    assert refuses_with(node, 3, "no id for this key") and not etcd.entries(node)


def test_a_key_that_ran_unguarded_after_its_init_is_not_taken_for_a_restore(network):
    net = network(4, "--told-slots", schedule=[0])
    etcd, node = Etcd(net, 1), net[0]
    net.start().advance(1)
    etcd.guard(node.wait_ready())
    for slot in (2, 3):
        net.advance(slot)
        node.publish(slot, block())
    node.restart()
    net.advance(4)
    assert not node.offer(3, block()) and node.insist(4, block(), 30)


@pytest.mark.parametrize(
    ("node_is", "backed_up_in"),
    [("running", 1), ("running", 2), ("restarted", 1), ("restarted", 2), ("on_a_new_disk", 2)],
)
def test_a_restored_etcd_stops_the_key_until_its_next_init(network, backed_up_in, node_is):
    """A backup of slot 1 has no claim. To a new disk that is a key that has yet to use etcd."""
    net, etcd = guarded(network)
    node = net[0]
    for slot in (1, 2, 3):
        net.advance(slot)
        if slot == backed_up_in:
            backup = etcd.back_up()
        node.publish(slot, block())
    if node_is != "running":
        node.kill()
    etcd.restore(backup)
    if node_is == "on_a_new_disk":
        node.disk.wipe_host()
    if node_is != "running":
        node.start().advance(3)
    assert not node.offer(3, block())
    net.advance(4)
    assert refuses_with(node, 4, "lacks slot 3")

    assert "from slot 6 on" in node.swell("guard", "init").stdout
    net.advance(6)
    assert node.insist(6, block(), 30) and node.offer(5, block()).error == "already_signed"


def test_claims_are_pruned_only_with_the_floor_and_below_a_certified_block(network):
    net, etcd = guarded(network, 4, "--told-slots", "--retained-slots", 100)
    node = net[0]
    node.publish(1, block())
    node.advance(100_000)
    node.offer(100_000, block())
    assert not happens(lambda: int(etcd.entries(node)["floor"]) > 1, 2)
    node.restart().advance(300)
    net.advance(300)
    require(node.insist(300, block(), 30, wait="dispersed"))
    assert happens(lambda: int(etcd.entries(node)["floor"]) > 1, 15)
    entries = etcd.entries(node)
    assert int(entries["floor"]) <= 200 and f"{1:020}" not in entries and f"{300:020}" in entries


@pytest.mark.parametrize("proof", ["certificate", "password"])
def test_tls_and_credentials(network, proof):
    net = network(4, "--told-slots", schedule=[0])
    etcd, node = Etcd(net, is_tls=True), net[0]
    etcd.add_user("validator", "secret", node)
    stranger, password = etcd.certify("stranger"), node.home / "password"
    password.touch(0o600)
    password.write_text("wrong\n")
    login = stranger | {"guard_user": "validator", "guard_password_file": "password"}
    for settings, words in [
        ({}, "out of reach"),
        (stranger | {"guard_ca_file": stranger["guard_cert_file"]}, "certificate"),
        (stranger, "refuses this node"),
        (login, "refuses this node"),
    ]:
        node.configure(guard=etcd.url, **settings)
        said = node.swell("guard", "init")
        assert said.returncode == 1 and words in said.stdout and "wrong" not in said.stdout
    password.write_text("secret\n")
    no_login = {"guard_user": None, "guard_password_file": None}
    etcd.guard(node, **login if proof == "password" else etcd.certify("validator") | no_login)
    net.start().advance(1)
    assert node.wait_ready().offer(1, block())

    # Every token ends with its cluster.
    for member in etcd.members:
        member.kill()
    etcd.start()
    etcd.add_user("another", "secret", net[1])
    net.advance(2)
    assert node.insist(2, block(), 10)


@pytest.mark.bug("C468")
@pytest.mark.seconds(15)
def test_a_new_id_keeps_the_enrolment_of_an_earlier_process(network, trigger):
    net = network(4, "--slot-ms", 500, "--schedule", 0)
    node, etcd = net[0], Etcd(net, 1).guard(net[0])
    net.up()
    until(lambda: "enrolment" in etcd.entries(node), 30, "the key is not enrolled")
    if trigger:
        node.restart().wait_ready()
    etcd.guard(node)
    assert happens(lambda: "enrolment" in etcd.entries(node), 15)
