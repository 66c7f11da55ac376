"""Waits that must end: a new disk's refusals, and a key whose second guard file was handled."""

import os
import shutil
import time

import pytest

from bugs.denials.test_folders import PLAIN_USER
from regressions.steps import by_clock, crowd, start_together
from rig import block, happens
from rig.sandbox import run


@pytest.mark.parametrize("turns", ["listed", "told"])
@pytest.mark.parametrize("fault", ["offline", "all restart", "all wiped"])
@pytest.mark.parametrize("count", [4, 13])
def test_a_new_disk_ends_its_refusals(network, count, fault, turns):
    flags = ("--schedule", "0,1") if turns == "listed" else ("--told-proposers",)
    net = crowd(network, count, "--told-slots", "--slot-ms", 400, *flags)
    start_together(net)
    net.wait_ready()
    node, blocks = net[0], {}
    for slot in range(1, 22):
        net.advance(slot, proposer=net[slot % 2])
        if slot != 10:
            blocks[slot] = block(2000)
            net[slot % 2].insist(slot, blocks[slot], 20, wait="dispersed")
    up = net[: count - count * 3 // 10]
    for it in [node, *net[len(up) :]] if fault == "offline" else net:
        it.kill()
    for it in net if fault == "all wiped" else [node]:
        it.disk.wipe()
    start_together([it for it in up if not it.is_running])
    net.advance(25, proposer=net[1])
    began, said = time.time(), {}
    for name, slot, data in [("own", 8, blocks[8]), ("unused", 10, block()), ("other", 9, block())]:

        def is_final(name=name, slot=slot, data=data):
            reply = node.offer(slot, data, timeout_ms=500)
            said[name] = reply.error, round(time.time() - began, 1)
            return reply.status != 503

        happens(is_final, 12)
    print("SAID", count, fault, turns, said, node.readiness())
    assert "catching_up" not in [it[0] for it in said.values()]


@pytest.mark.parametrize("mode", ["told", "clock"])
@pytest.mark.parametrize("step", ["none", "touch", "chown", "link", "copy", "no stamp", "restart"])
def test_a_key_signs_after_its_second_file_was_handled(network, mode, step):
    """The node then crashes, and loses its data directory."""
    flags = ("--told-slots",) if mode == "told" else by_clock(100, 1000)
    net = network(4, *flags, "--schedule", 0).start()
    node = net[0]
    if mode == "told":
        net.advance(4)
    net.wait_ready()
    node.publish(4 if mode == "told" else net.next_turn(node), block())
    (second,) = node.home.glob("signed-*")
    if step == "touch":
        second.touch()
    elif step == "chown":
        run("chown", "-R", "0:0", node.home)
    elif step == "link":
        os.link(second, net.sandbox.folder / "backup")
    elif step == "copy":
        shutil.copy(second, net.sandbox.folder / "backup")
    elif step == "no stamp":
        [it.unlink() for it in node.home.glob(".signed-*")]
    elif step == "restart":
        node.restart()
        if mode == "told":
            node.advance(4)
        node.wait_ready()
    time.sleep(1)
    node.kill()
    node.disk.wipe()
    node.start()
    said = []
    for slot in range(5, 11):
        if mode == "told":
            net.advance(slot)
            reply = node.insist(slot, block(), 3)
        else:
            reply = node.offer(net.next_turn(node), block())
        said.append(reply.error)
        if reply:
            break
    print("SAID", mode, step, said)
    assert reply


@pytest.mark.parametrize("folder", ["full", "no new files", "foreign stamp"])
@pytest.mark.parametrize("count", [4, 12])
def test_a_key_signs_after_an_upgrade_though_it_can_write_no_stamp(network, release, count, folder):
    net = crowd(network, count, "--told-slots", "--schedule", 0)
    node, guard = net[0], net.sandbox.folder / "guard"
    guard.mkdir()
    net.sandbox.mount("-t", "tmpfs", "-o", "size=1m", "guard", guard)
    node.configure(guard_dir=str(guard))
    node.prefix, node.build = PLAIN_USER, net.build if folder == "foreign stamp" else release
    start_together(net)
    net.advance(4)
    net.wait_ready()[0].publish(4, block())
    node.stop()
    if folder == "full":
        about = os.statvfs(guard)
        (guard / "junk").write_bytes(bytes(about.f_bavail * about.f_frsize))
    elif folder == "no new files":
        guard.chmod(0o500)
    else:
        run("chown", 7400, *guard.glob(".signed-*"))
    node.start(build=net.build)
    net.advance(5)
    assert node.insist(5, block(), 15)
    node.kill()
    node.start()
    net.advance(6)
    assert node.insist(6, block(), 15)
    node.kill()
    node.disk.wipe()
    node.start().advance(6)
    assert not node.insist(6, block(), 4)
    net.advance(8)
    assert node.insist(8, block(), 30)
