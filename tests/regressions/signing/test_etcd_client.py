"""etcd as operators run it: by name, behind its proxy, tuned, full, and with credentials."""

import shutil
import socket
import struct
import time

import pytest

from regressions.signing.guarded import seconds_until_certified, signing, standing_by
from regressions.steps import in_a_loop
from rig import block, happens, require, until
from rig.etcd import Etcd
from rig.sandbox import run


def with_password(node):
    (node.home / "password").touch(0o600)
    (node.home / "password").write_text("secret\n")
    return {"guard_user": "validator", "guard_password_file": "password"}


@pytest.mark.bug("C195")
def test_a_login_is_no_fault_while_etcd_asks_for_none(network, trigger):
    """To turn authentication on with no stop, clients get their logins first."""
    net = network(4, "--told-slots", schedule=[0])
    etcd, node = Etcd(net, 1).guard(net[0]), net[0]
    etcd.add_user("validator", "secret", node)
    if trigger:
        etcd.must("auth", "disable")
    etcd.login = ["--user", "validator:secret"]
    etcd.must("get", f"/swell/{node.key}/id")
    node.configure(**with_password(node))
    net.start().advance(1)
    net.wait_ready(net[1:])
    assert node.insist(1, block(), 15), signing(node)["guard_fault"]


@pytest.mark.bug("C195")
def test_a_clients_certificate_of_version_1_is_taken(network, trigger):
    """`openssl x509 -req` before 3.2 makes one, unless it is given extensions."""
    net = network(4, "--told-slots", schedule=[0])
    etcd, node = Etcd(net, 1, is_tls=True), net[0]
    settings, folder = etcd.certify("validator"), etcd.folder
    if trigger:
        key, request = settings["guard_key_file"], folder / "request"
        run("openssl", "req", "-new", "-key", key, "-subj", "/CN=validator", "-out", request)
        authority = ["-CA", folder / "authority.crt", "-CAkey", folder / "authority.key"]
        run("openssl", "x509", "-req", "-in", request, *authority, "-out", folder / "validator.crt")
        if "Version: 1" not in run("openssl", "x509", "-text", "-in", folder / "validator.crt"):
            pytest.skip("this openssl makes no certificate of version 1")
    for ending in ("crt", "key"):
        shutil.copy(folder / f"validator.{ending}", folder / f"root.{ending}")
    etcd.must("get", "probe")
    node.configure(guard=etcd.url, **settings)
    said = node.swell("guard", "init")
    assert said.returncode == 0, said.stdout


@pytest.mark.bug("C195")
def test_a_certificate_that_signs_itself_can_be_etcds_authority(network, trigger):
    """The manual's own `openssl req -x509` makes such a one, and `--ca-file` accepts it."""

    class SelfSigned(Etcd):
        def certify(self, name, *flags):
            if name != "server" or not trigger:
                return super().certify(name, *flags)
            self._openssl(name, "-subj", "/CN=server", *flags)
            with open(self.folder / "authority.crt", "a") as trusted:
                trusted.write((self.folder / "server.crt").read_text())
            return None

    net = network(4, "--told-slots", schedule=[0])
    etcd, node = SelfSigned(net, 1, is_tls=True), net[0]
    node.configure(guard=etcd.url, **etcd.certify("validator"))
    said = node.swell("guard", "init")
    assert said.returncode == 0, said.stdout


@pytest.mark.bug("C194")
def test_the_guard_stays_healthy_through_etcds_grpc_proxy(network, trigger):
    """The control has etcd's TCP gateway in its place."""
    net = network(4, "--slot-ms", 500, schedule=[0])
    etcd, node = Etcd(net).guard(net[0]), net[0]
    members = ",".join(member.address for member in etcd.members)
    with open(net.logs / "proxy.log", "w") as log:
        flags = ["start", f"--endpoints={members}", "--listen-addr=127.0.0.1:23790"]
        kind = "grpc-proxy" if trigger else "gateway"
        net.sandbox.spawn("etcd", kind, *flags, stderr=log, cwd=etcd.folder)
    node.configure(guard="etcd://127.0.0.1:23790")
    net.start()
    require(happens(lambda: "enrolment" in etcd.entries(node) or node.is_ready(), 40))
    faults = [time.sleep(0.1) or signing(node)["guard_fault"] for _ in range(100)]
    assert not any(faults), f"{sum(map(bool, faults))} of 100 looks: {set(faults)}"


class SmallEtcd(Etcd):
    def server_flags(self):
        return ["--quota-backend-bytes", 2_000_000]


def fill(etcd):
    """Another user of the cluster writes until the quota is reached."""
    for number in range(200):
        if "space exceeded" in etcd.ctl("put", f"/other/{number}", "x" * 100_000).stderr:
            return require("NOSPACE" in etcd.must("alarm", "list"), "etcd raises no alarm")
    require(False, "etcd does not fill")


def make_read_only(etcd, node):
    etcd.must("role", "grant-permission", "validator", "read", f"/swell/{node.key}/", "--prefix")


@pytest.mark.bug("W229")
@pytest.mark.parametrize("cause", ["quota", "read_only_role"])
def test_a_guard_that_refuses_every_claim_is_not_called_healthy(network, trigger, cause):
    net = network(4, "--told-slots", schedule=[0])
    etcd, node, login = SmallEtcd(net), net[0], {}
    if cause == "read_only_role":
        etcd.add_user("validator", "secret", node)
        (node.home / "password").touch(0o600)
        (node.home / "password").write_text("secret\n")
        login = {"guard_user": "validator", "guard_password_file": "password"}
    etcd.guard(node, **login)
    net.start().advance(1)
    net.wait_ready()
    until(lambda: "enrolment" in etcd.entries(node), 30, "the key is not enrolled")
    node.publish(1, block())
    if trigger:
        fill(etcd) if cause == "quota" else make_read_only(etcd, node)

    replies = []
    for slot in (2, 3, 4):
        net.advance(slot)
        replies.append(node.offer(slot, block()))
    print(replies)

    def names_the_fault():
        return signing(node)["guard_fault"] and node.metric("swell_guard_healthy") == 0

    if not any(replies) and not happens(names_the_fault, 5):
        doctor = [line for line in node.swell("doctor").stdout.splitlines() if "guard" in line]
        logged = [line for line in node.log().splitlines() if "guard" in line]
        raise AssertionError(
            f"three turns are lost, and nothing shows it: /readyz {node.readiness().status}, "
            f"guard_healthy {node.metric('swell_guard_healthy')}, doctor {doctor}, log {logged}"
        )


@pytest.mark.bug("C191")
def test_a_spare_takes_over_within_five_seconds_or_the_operator_is_warned(network, trigger):
    class TunedEtcd(Etcd):
        def server_flags(self):
            return ["--heartbeat-interval", 500, "--election-timeout", 5000] if trigger else []

    net = network(4, "--slot-ms", 250, hosts=True, schedule=[0])
    etcd, node = TunedEtcd(net).guard(net[0]), net[0]
    net.up()
    until(lambda: "enrolment" in etcd.entries(node), 30, "the key is not enrolled")
    spare = standing_by(net.add_spare(node))
    require(seconds_until_certified(net, node, time.monotonic()) < 30)
    lease = etcd.must("lease", "list").split()[-1]
    print(etcd.must("lease", "timetolive", lease))
    began = time.monotonic()
    node.kill()
    took = seconds_until_certified(net, spare, began)
    print(f"the spare had a block certified {took:.2f} s after the crash")
    assert took < 5


USE_RESOLVER_FILE = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'


def name_server(net, ip, names):
    """Answers questions for IPv4 addresses. With no `names` it reads nothing, like a hung host."""
    server = net.sandbox.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    server.bind((ip, 53))
    server.settimeout(0.2)

    def answer():
        try:
            question, sender = server.recvfrom(512)
        except OSError:
            return
        end = question.index(0, 12)
        first_label = question[13 : 13 + question[12]].decode()
        ip = names.get(first_label) if question[end + 1 : end + 3] == b"\0\1" else None
        head = question[:2] + struct.pack(">5H", 0x8180, 1, bool(ip), 0, 0)
        record = struct.pack(">HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(ip) if ip else b""
        server.sendto(head + question[12 : end + 5] + record, sender)

    if names:
        in_a_loop(net, answer, 0)


@pytest.mark.bug("C188")
def test_a_guard_is_reached_by_name_while_one_name_server_is_down(network, trigger):
    """The C library asks the second server after 5 s, and then has the right address."""
    net = network(4, "--told-slots", schedule=[0])
    etcd, node = Etcd(net).guard(net[0]), net[0]
    names = {member.name: member.host.ip for member in etcd.members}
    name_server(net, "127.0.0.53", {} if trigger else names)
    name_server(net, "127.0.0.54", names)
    resolver = net.logs / "resolv.conf"
    resolver.write_text("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
    node.prefix = ["unshare", "-m", "sh", "-c", USE_RESOLVER_FILE, resolver]
    node.configure(guard="etcd://" + ",".join(f"{name}.test:2379" for name in names))
    found = net.sandbox.spawn(*node.prefix, "getent", "ahostsv4", "etcd-0.test")
    require(found.wait(20) == 0, "the name does not resolve")
    net.start().advance(1)
    until(net[1].is_ready, 30, "the network is not ready")
    assert node.insist(1, block(), 40), signing(node)["guard_fault"]
