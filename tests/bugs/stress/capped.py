"""Puts each node of a `Network` in a namespace of its own, behind a link that the kernel caps. This
namespace is the router."""

import http.client
import re
import socket
import subprocess

from dag import PORT, Network, until


class UnixConnection(http.client.HTTPConnection):
    def __init__(self, path):
        super().__init__("localhost", timeout=60)
        self.path = path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(60)
        self.sock.connect(self.path)


def sh(*words, stdin=None):
    subprocess.run(list(map(str, words)), input=stdin, text=True, check=True)


class Capped(Network):
    def __init__(self, mbps, *flags, **more):
        super().__init__(len(mbps), *flags, **more)
        text = re.sub(
            r"127\.0\.0\.1:(\d+)",
            lambda it: f"10.77.{int(it[1]) - PORT}.2:{PORT}",
            open(self.roster).read(),
        )
        open(self.roster, "w").write(text)
        open("/proc/sys/net/ipv4/ip_forward", "w").write("1")
        self.holders = [subprocess.Popen(["unshare", "-n", "sleep", "900"]) for _ in mbps]
        for node, holder in enumerate(self.holders):
            until(lambda: open(f"/proc/{holder.pid}/comm").read() == "sleep\n", 10, "no namespace")
            sh(
                "ip",
                "link",
                "add",
                f"h{node}",
                "type",
                "veth",
                "peer",
                "name",
                "wan",
                "netns",
                holder.pid,
            )
            for enter, device, ip in (
                ([], f"h{node}", f"10.77.{node}.1"),
                (self.enter(node), "wan", f"10.77.{node}.2"),
            ):
                setup = f"addr add {ip}/24 dev {device}\nlink set {device} up gso_max_segs 1\n"
                sh(
                    *enter,
                    "ip",
                    "-batch",
                    "-",
                    stdin=setup
                    + (f"link set lo up\nroute add default via 10.77.{node}.1\n" if enter else ""),
                )
                sh(
                    *enter,
                    "tc",
                    *f"qdisc add dev {device} root tbf rate {mbps[node]}mbit burst 6000 latency"
                    " 100ms".split(),
                )

    def __exit__(self, *_):
        super().__exit__()
        for holder in self.holders:
            holder.kill()
            holder.wait()

    def enter(self, node):
        return ["nsenter", "-n", "-t", str(self.holders[node].pid)]

    def command(self, node):
        return [
            *self.enter(node),
            *super().command(node),
            "--listen",
            f"10.77.{node}.2:{PORT}",
            "--api-socket",
            f"{self.homes[node]}/api",
            "--coding-threads",
            "1",
        ]

    def connection(self, node):
        return UnixConnection(f"{self.homes[node]}/api")
