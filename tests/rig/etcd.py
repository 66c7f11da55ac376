"""A real etcd cluster as the shared guard of a case's nodes, and what can befall it.

Each member has a host of its own, so it can be cut off from the nodes and from the other members.
"""

import base64
import json
import os
import shutil
import signal
import subprocess

from .hosts import Host
from .sandbox import run
from .steps import require, until

FIRST_HOST = 200
ROOT_LOGIN = "root:rootword"


class Member:
    def __init__(self, etcd, number):
        self.etcd, self.name = etcd, f"etcd-{number}"
        self.host, self.process = Host(etcd.sandbox, FIRST_HOST + number), None
        self.address, self.peer_url = f"{self.host.ip}:2379", f"http://{self.host.ip}:2380"
        self.data = etcd.folder / self.name

    def start(self, *flags):
        url = f"{'https' if self.etcd.is_tls else 'http'}://{self.address}"
        command = ["etcd", *self.identity(), *self.etcd.server_flags(), *flags]
        command += ["--listen-peer-urls", self.peer_url, "--listen-client-urls", url]
        with open(self.etcd.network.logs / f"{self.name}.log", "a") as log:
            self.process = self.etcd.sandbox.spawn(
                *self.host.prefix, *command, "--advertise-client-urls", url, stderr=log
            )

    def identity(self):
        cluster = ",".join(f"{it.name}={it.peer_url}" for it in self.etcd.members)
        flags = ["--name", self.name, "--data-dir", self.data, "--initial-cluster", cluster]
        return [*flags, "--initial-advertise-peer-urls", self.peer_url]

    def kill(self):
        self.process.kill()
        self.process.wait()

    def hang(self):
        """Its connections stay open, and it answers nothing."""
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def drop(self, addresses):
        """Drops all packets from and to these addresses, until `Etcd.heal`."""
        listed = f"{{ {', '.join(addresses)} }}"
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; ip {side} {listed} drop; }}; "
            for hook, side in (("input", "saddr"), ("output", "daddr"))
        )
        run(*self.host.prefix, "nft", "-f", "-", stdin=f"table ip cut {{ {chains} }}")


class Etcd:
    """Running members, of which `guard` makes some nodes' guard.

    With `is_tls` they ask for a client's certificate, whose common name is its user.
    """

    def __init__(self, network, count=3, is_tls=False):
        require(shutil.which("etcd") and shutil.which("etcdctl"), "install etcd and etcdctl")
        self.network, self.sandbox, self.is_tls = network, network.sandbox, is_tls
        self.folder, self.login = self.sandbox.folder / "etcd", []
        self.folder.mkdir()
        self.members = [Member(self, number) for number in range(count)]
        if is_tls:
            self._openssl("authority", "-subj", "/CN=authority")
            names = ",".join(f"IP:{it.host.ip}" for it in self.members)
            self.certify("server", "-addext", f"subjectAltName={names}")
            self.certify("root")
        self.start()

    @property
    def url(self):
        return "etcd://" + ",".join(member.address for member in self.members)

    def start(self):
        for member in self.members:
            member.start()
        until(lambda: self.ctl("get", "probe").returncode == 0, 30, "etcd does not start")

    def guard(self, *nodes, **settings):
        """Writes the guard into the nodes' configs, and runs `swell guard init` for each."""
        for node in nodes:
            node.configure(guard=self.url, **settings)
            done = node.swell("guard", "init")
            require(done.returncode == 0, f"swell guard init: {done.stdout}")
        return self

    def ctl(self, *words, member=None):
        """Runs etcdctl, on a member's host so that no cut strikes it."""
        member, scheme = member or self.members[0], "https" if self.is_tls else "http"
        command = [*member.host.prefix, "etcdctl", f"--endpoints={scheme}://{member.address}"]
        if self.is_tls:
            command += ["--cacert", self.folder / "authority.crt"]
            command += ["--cert", self.folder / "root.crt", "--key", self.folder / "root.key"]
        command = list(map(str, [*command, *self.login, *words]))
        environment = os.environ | {"ETCDCTL_API": "3"}
        return subprocess.run(command, capture_output=True, text=True, env=environment)

    def must(self, *words, member=None):
        done = self.ctl(*words, member=member)
        require(done.returncode == 0, f"etcdctl {words[0]}: {done.stderr}")
        return done.stdout

    def entries(self, node):
        """The values of a key's record, by the last part of their names. An enrolment is binary,
        so each byte of a value becomes one character."""
        found = json.loads(self.must("get", "--prefix", f"/swell/{node.key}/", "-w", "json"))

        def text(entry, field):
            return base64.b64decode(entry.get(field, "")).decode("latin-1")

        return {text(it, "key").split("/")[-1]: text(it, "value") for it in found.get("kvs", [])}

    def leader(self):
        def leads(member):
            status = json.loads(self.must("endpoint", "status", "-w", "json", member=member))
            return status[0]["Status"].get("leader") == status[0]["Status"]["header"]["member_id"]

        until(lambda: any(map(leads, self.members)), 10, "etcd has no leader")
        return next(filter(leads, self.members))

    # Faults.

    def cut(self, nodes, members=None):
        """These nodes do not reach the members. Nodes with no hosts are cut off all together."""
        for member in members or self.members:
            member.drop(
                [it.host.ip if self.network.has_hosts else member.host.router for it in nodes]
            )

    def isolate(self, *members):
        """Each of these reaches no other member. Nodes still reach it."""
        for member in members:
            member.drop([it.host.ip for it in self.members if it is not member])

    def heal(self):
        for member in self.members:
            run(*member.host.prefix, "nft", "flush", "ruleset")

    def back_up(self):
        backup = self.folder / f"backup-{len(list(self.folder.glob('backup-*')))}"
        self.must("snapshot", "save", backup)
        return backup

    def restore(self, backup):
        """Replaces the cluster by a new one that has only what the backup has."""
        for member in self.members:
            member.kill()
            shutil.rmtree(member.data)
        for member in self.members:
            self.must("snapshot", "restore", backup, *member.identity())
        self.start()

    # TLS and users.

    def certify(self, name, *flags):
        """Makes a certificate for a user. Returns a node's settings for it."""
        authority = ["-CA", self.folder / "authority.crt", "-CAkey", self.folder / "authority.key"]
        leaf = ["-addext", "basicConstraints=CA:FALSE", "-subj", f"/CN={name}"]
        self._openssl(name, *authority, *leaf, *flags)
        files = {"ca": "authority.crt", "cert": f"{name}.crt", "key": f"{name}.key"}
        return {f"guard_{kind}_file": str(self.folder / file) for kind, file in files.items()}

    def add_user(self, name, password, node):
        """Adds a user who may touch only this node's record, and has etcd ask for users."""
        if not self.login:
            self.must("user", "add", ROOT_LOGIN)
            self.must("user", "grant-role", "root", "root")
            self.must("auth", "enable")
            self.login = ["--user", ROOT_LOGIN]
        self.must("user", "add", f"{name}:{password}")
        self.must("role", "add", name)
        self.must("role", "grant-permission", name, "readwrite", f"/swell/{node.key}/", "--prefix")
        self.must("user", "grant-role", name, name)

    def server_flags(self):
        files = {"cert": "server.crt", "key": "server.key", "trusted-ca": "authority.crt"}
        flags = [f"--{kind}-file={self.folder / file}" for kind, file in files.items()]
        return [*flags, "--client-cert-auth"] if self.is_tls else []

    def _openssl(self, name, *flags):
        key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        files = ["-keyout", self.folder / f"{name}.key", "-out", self.folder / f"{name}.crt"]
        run("openssl", "req", "-x509", "-days", 2, *key, *files, *flags)
