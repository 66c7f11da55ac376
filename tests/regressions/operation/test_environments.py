"""What orchestrators, probes and scripts do to a node."""

import shutil
import socket
import subprocess
import time

import pytest

from rig import block, builds, happens, require
from rig.etcd import Etcd
from rig.sandbox import run

SERVICE, FS_GROUP = 7400, 2000


@pytest.mark.parametrize("group", [SERVICE, FS_GROUP])
@pytest.mark.parametrize("owner", [SERVICE, 0])
def test_secrets_stay_usable_on_a_volume_with_an_fsgroup(network, group, owner):
    net = network(1, "--told-slots")
    node, folder = net[0], net.sandbox.folder
    shutil.copy(node.build, folder / "swell")
    run("chmod", "755", folder, net.folder)
    user = ["setpriv", f"--reuid={SERVICE}", f"--regid={SERVICE}", f"--groups={FS_GROUP}"]

    def is_taken():
        command = [*user, "./swell", "doctor", "--config", node.config.relative_to(folder)]
        said = subprocess.run(command, cwd=folder, capture_output=True, text=True).stdout
        require("roster" in said, said)
        return "other users can read" not in said and "is private" in said

    run("chown", "-R", f"{owner}:{group}", node.home)
    run("chmod", "-R", "ug+rwX", node.home)
    assert not is_taken(), "the group's access is no fsGroup's"
    run("chmod", "g+s", node.home)
    assert is_taken()
    run("chmod", "o+r", node.home / "key")
    assert not is_taken()
    run("chmod", "o-r", node.home / "key")
    run("chown", "-R", f"{SERVICE}:{FS_GROUP + 1}", node.home)
    run("chmod", "g+s", node.home)
    assert not is_taken(), "the group is not the service's"


def half_closed(node, port, request, body=b"", version="1.1"):
    """The answer to a client that closes its sending side after its request, as `nc -N` does."""
    head = f"{request} HTTP/{version}\r\nContent-Length: {len(body)}\r\n"
    if " /v1/" in request:
        head += f"Authorization: Bearer {node.token}\r\n"
    with socket.create_connection(("127.0.0.1", port), timeout=8) as link:
        link.sendall(f"{head}\r\n".encode() + body)
        link.shutdown(socket.SHUT_WR)
        return link.makefile("rb").read()


@pytest.mark.parametrize("version", ["1.0", "1.1"])
def test_a_client_that_closes_its_sending_side_gets_its_answer(network, version):
    node = network(1, "--told-slots").start("--monitor", "127.0.0.1:9740")[0]
    node.advance(1)
    node.wait_ready()
    probes = [f"GET {path}" for path in ("/healthz", "/readyz", "/metrics")]
    calls = [(port, probe) for port in (node.port, 9740) for probe in probes]
    for port, request in [*calls, (node.port, "GET /v1/status")] * 20:
        assert half_closed(node, port, request, version=version)[9:12] == b"200", (port, request)
    for body in [b"abc", bytes(200_000)] * 20:
        refusal = half_closed(node, node.port, "POST /v1/certificates/verify", body, version)
        assert refusal[9:12] == b"400"


def test_a_request_that_waits_still_ends_when_its_client_has_gone(network):
    node = network(4, "--told-slots")[0].start()
    began = time.monotonic()
    assert half_closed(node, node.port, f"GET /v1/blocks/{'ab' * 32}?timeout_ms=60000") == b""
    assert time.monotonic() - began < 5


@pytest.mark.parametrize("name", ["", " ", "main ", "main\n"])
def test_a_chain_needs_a_name(network, name):
    net = network(1)
    out = net.sandbox.folder / "unnamed"
    command = [net.build, "init", "--validators", "1", "--out", out, "--chain", name]
    said = subprocess.run(command, capture_output=True, text=True)
    assert said.returncode != 0 and "chain's name" in said.stderr and not any(out.glob("*"))
    net.roster.set(chain=name.replace("main", ""))
    assert not net[0].try_start() and "chain's name" in net[0].log()
    assert "chain's name" in net[0].swell("doctor").stdout


def test_a_chain_that_has_run_with_no_name_keeps_its_blocks(network, format_5):
    net = network(1, "--told-slots", "--chain", "", build=format_5).start()
    net.advance(1)
    data = block()
    root = net[0].wait_ready().publish(1, data, wait=None)
    time.sleep(1)
    net[0].restart(build=builds.swell()).advance(1)
    assert happens(lambda: net[0].get(root) == data, 10)


def test_a_follower_cannot_be_promoted(network):
    net = network(1)
    follower = net.add_follower(net[:])
    net.start(nodes=net.nodes)
    said = follower.swell("promote")
    assert said.returncode == 1 and "is a follower" in said.stdout
    assert follower.call("/v1/promote", b"").error == "not_promoted"


@pytest.mark.second_signature
@pytest.mark.parametrize("evidence", ["data", "second file", "etcd"])
def test_a_guard_takes_no_floor_at_which_its_key_has_signed(network, evidence):
    net = network(4, "--told-slots", schedule=[0])
    etcd, node = Etcd(net, 1), net[0]
    if evidence == "etcd":
        etcd.guard(node)
    net.start().advance(5)
    require(node.wait_ready().insist(5, block(), 30))
    node.stop()
    if evidence == "data":
        for file in node.home.glob("signed-*"):
            file.unlink()
    else:
        node.disk.wipe()
    before = etcd.entries(node)
    for floor in (0, 5):
        said = node.swell("guard", "init", etcd.url, "--floor", floor)
        assert said.returncode == 1 and "has signed slot 5" in said.stdout
    assert etcd.entries(node).get("id") == before.get("id")
    assert node.swell("guard", "init", etcd.url, "--floor", 6).returncode == 0


def test_doctor_finds_the_second_guard_files_place_beside_an_earlier_release(network, format_5):
    net = network(1, build=format_5).up()
    net[0].build = builds.swell()
    said = net[0].swell("doctor").stdout
    assert "running and ready" in said and "the second guard file is" in said
