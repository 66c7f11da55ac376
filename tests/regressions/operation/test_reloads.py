"""Rosters and secrets that are mistyped, cut short, late or piped, at a start or a reload."""

import os
import shutil
import ssl
import time

import pytest

from regressions.chains import ONE_PROPOSER
from regressions.steps import by_clock, change_roster, replace_disk, walk
from rig import background, block, happens, require, until
from rig.sandbox import run

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(30)]


def reload(node):
    """Returns what the node then logs, once that is about its roster."""
    before = len(node.log())
    node.reload()
    happens(lambda: any(it in node.log()[before:] for it in ("reloaded", "took the roster")), 10)
    return node.log()[before:]


def replace_last(path, old, new):
    path.write_text(new.join(path.read_text().rsplit(old, 1)))


@pytest.mark.bug("C84")
def test_an_expired_draft_of_an_epoch_fails_no_later_reload(network, trigger):
    net = network(4, *by_clock(100, 100), "--schedule", 0)
    change_roster(net, "--at-slot", 40, reloaded=[])
    net[0].start().stop()
    if trigger:
        replace_last(net.roster.path, "stake = 1", "stake = 2")
    change_roster(net, "--at-slot", 50, "--last-slot", 350, reloaded=[])
    net.up().wait_for_slot(251)
    net[0].wait_ready()
    change_roster(net, "--at-slot", 351)
    net.wait_for_slot(381)
    assert net[0].offer(net.slot(), block(2000))


@pytest.mark.bug("W106")
def test_a_late_node_refuses_a_copy_of_an_epoch_with_a_mistyped_key(network, trigger):
    net = network(4, "--told-slots", bls=False).up()
    net.advance(1)
    change_roster(net, "--at-slot", 5, reloaded=[])
    for node in net[1:]:
        require("reloaded the roster" in reload(node), "the epoch is refused")
    if trigger:
        net.advance(5)
        until(lambda: not net[0].is_ready(), 20, "node 0 is not outvoted")
        time.sleep(2)

    def is_key(key):
        return net[1].call("/v1/validators/check", {"key": key, "stake": 1})

    require(is_key(true := net[3].key))
    typo = next(it for it in (f"{it:02x}{true[2:]}" for it in range(256)) if not is_key(it))
    for old, new in ((true, typo), (typo, true)):
        replace_last(net.roster.path, old, new)
        reload(net[0])
    net.advance(6)
    assert happens(net[0].is_ready, 15)


@pytest.mark.bug("W104")
def test_a_roster_that_is_cut_in_its_first_epoch_makes_no_set_of_one(network, trigger):
    net, table = network(4, "--told-slots").up(), "[[epoch.validators]]"
    net.advance(1)
    net[0].stop()
    parts, copy = net.roster.path.read_text().split(table), net.folder / "copy.toml"
    copy.write_text(table.join(parts[:2] if trigger else parts))
    net.advance(slot := net[1].status()["next_turn"])
    root = net[1].publish(slot, block(2000))
    if not net[0].try_start("--roster", copy):
        require(trigger and net[0].process.returncode == 1, "it does not refuse the file")
        return
    time.sleep(8)
    assert net[0].fetch(root, None).status != 404
    for later in range(slot + 1, slot + 9):
        net.advance(later)
        assert sum(bool(it.offer(later, block(2000))) for it in net) <= 1


@pytest.mark.bug("O32")
def test_a_reload_takes_the_earlier_epoch_that_the_status_asks_for(network, trigger):
    """Or else it says that this takes a restart."""
    net = network(4, *ONE_PROPOSER).up()
    walk(net, range(1, 11), pause=0.05)
    node, certificate = net[3], net[0].offer(10, block(100_000), wait="dispersed")["certificate"]
    change_roster(net, "--schedule", 1, "--at-slot", 30)
    walk(net, range(11, 61), pause=0.05)
    whole = net.roster.copy(net.folder / "whole.toml")
    net.roster.set(epoch=whole["epoch"][1:])
    replace_disk(node)
    net.advance(60)
    until(lambda: node.status()["store"]["fault"], 20, "the node misses no set")
    whole.copy(net.roster.path)
    before = len(node.log())
    node.reload() if trigger else node.restart().advance(60)
    if not happens(lambda: node.verify(certificate), 20):
        assert "restart" in node.log()[before:] + node.status()["store"]["fault"]


@pytest.mark.bug("C86")
def test_a_roster_from_a_pipe_does_not_end_all_reloads(network, trigger):
    net = network(2)
    os.mkfifo(pipe := net.folder / "pipe", 0o600)
    background(pipe.write_text, net.roster.path.read_text())
    # The flag is one word, since the rig would read the roster of `--roster`, and empty the pipe.
    net[0].start(f"--roster={pipe if trigger else net.roster.path}").reload()
    time.sleep(1)
    net.add_follower([net[0]])
    net[0].reload()
    assert happens(lambda: "took the config's followers" in net[0].log(), 15)


@pytest.mark.bug("O31")
def test_a_renewed_tls_key_from_a_pipe_is_taken(network, trigger):
    node = network(1)[0]
    key, pipe, certificate = (node.home / it for it in ("tls.key", "pipe", "tls.crt"))
    renew = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 9"
    renew += (
        f" -subj /CN=swell -addext subjectAltName=IP:127.0.0.1 -keyout {key} -out {certificate}"
    )
    run(*renew.split())
    os.mkfifo(pipe, 0o600)

    def serve():
        while True:
            with open(pipe, "w") as reader:
                reader.write(key.read_text())
            time.sleep(0.3)

    background(serve)
    files = ("--tls-cert-file", certificate, "--tls-key-file", pipe if trigger else key)
    node.start("--api-tls", "127.0.0.1:7443", *files).wait_ready()
    run(*renew.split())
    require("reloaded the roster" in reload(node), "it does not reload")
    time.sleep(1)
    assert ssl.get_server_certificate(("127.0.0.1", 7443)) == certificate.read_text()


@pytest.mark.bug("O30")
def test_a_variable_after_the_home_is_not_taken_for_a_folders_name(network, trigger):
    node = network(1)[0]
    node.environment["HOME"] = str(node.home)
    node.configure(data_dir=f"{'~' if trigger else node.home}/swell/$HOSTNAME")
    if node.try_start():
        node.wait_ready()
    assert not (node.home / "swell/$HOSTNAME").exists()


@pytest.mark.bug("O29")
def test_a_directory_in_a_folder_with_a_dollar_starts_after_a_wipe(network, trigger):
    node, path = network(1)[0], "./vol$a/data" if trigger else "./vol/data"
    node.configure(data_dir=path)
    (node.home / path).mkdir(parents=True)
    node.start().wait_ready().stop()
    node.disk.damage("wiped")
    shutil.rmtree(node.home / path)
    assert node.try_start(), node.log()
    node.wait_ready(20)


@pytest.mark.bug("W49")
def test_a_reload_takes_no_epoch_that_is_cut_short(network, trigger):
    net = network(4, "--told-slots").start()
    net.advance(1)
    change_roster(net.wait_ready(), "--at-slot", 20, reloaded=[])
    whole = net.roster.path.read_text()
    cut = whole.rsplit("[[epoch.validators]]", 3)[0]
    for text, nodes in ((cut if trigger else whole, net[:1]), (whole, net)):
        net.roster.path.write_text(text)
        for node in nodes:
            node.reload()
            time.sleep(2)
    walk(net, [20], pause=8)
    for slot in range(21, 27) if happens(net[0].is_ready, 10) else ():
        net.advance(slot)
        assert sum(bool(it.offer(slot, block(2000))) for it in net) <= 1
