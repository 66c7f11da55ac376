#!/usr/bin/env python3
"""Runs `swell run` on awkward networks that the kernel makes: NAT, IPv6, DNS and small MTUs.

    sudo bench/real-network.py target/release/swell [CASE...]

Each case is 16 validators, made with `swell join`, on the 12.5 Mbps links of `swell lend-links`. A
quarter of them are "odd" in the case's way. Six 2 MB blocks are published, half of them by odd
validators. It fails unless every block comes out everywhere within 2 s. It needs iproute2,
nftables, conntrack and dnsmasq, and works in namespaces of its own, which end with it.
"""

import ctypes
import http.client
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE

from namespaces import add_host, inside, shell

CASES = {
    "plain": "IPv4, and nothing odd",
    "nat": "each odd one is behind a stateful firewall whose NAT picks ports at random",
    "rebind": "the same, and every NAT forgets its mappings a slot before the fourth block",
    "ipv6": "no host has an IPv4 address",
    "dns": "the roster has names; the odd ones' are IPv6 only, the others' have both",
    "pppoe": "the odd ones' links silently drop packets above 1,492 bytes",
    "tunnel": "the odd ones' interfaces have an MTU of 1,400",
    "black-hole": "the odd ones' links silently drop packets above 1,280 bytes",
    "ipv6-hole": "the same, and no host has an IPv4 address",
    "ipv6-pppoe": "like pppoe, and no host has an IPv4 address",
    "mtu-change": "like black-hole, from a slot before the third block until after the fourth",
}
SILENT_MTUS = {"pppoe": 1492, "black-hole": 1280, "ipv6-hole": 1280, "ipv6-pppoe": 1492}
VALIDATORS, ODD = 16, range(4)
PROPOSERS = [4, 0, 5, 1, 6, 2]
MBPS, BLOCK_BYTES, SLOT_S, WARM_UP_SLOTS, DEADLINE_S = 12.5, 2_000_000, 4, 2, 2.0
PORT = 7400
HUB_ADDRESS = "198.18.255.254"

SCENARIO = f"""
validators = {{ count = {VALIDATORS}, classes = [{{ mbps = {MBPS} }}] }}
network = {{ queue_ms = 100 }}
blocks = {{ count = 1, size_mb = {BLOCK_BYTES / 1e6} }}
"""

FIREWALL = """
table ip home {
    chain input { type filter hook input priority 0; policy drop; }
    chain forward {
        type filter hook forward priority 0; policy drop
        ct state established accept
        iifname "lan" accept
    }
    chain out { type nat hook postrouting priority 100; oifname "eth0" masquerade fully-random; }
}
"""


def run(line):
    shell("/proc/self/ns/net", line)


class Host:
    """One validator's end of a lent link, made odd if the case says so."""

    def __init__(self, case, index, lent):
        self.name, self.hub = f"v{index}", lent["hub"]
        # The edge has the capped link. The validator runs there too, unless it is behind NAT.
        self.edge = self.namespace = lent["namespaces"][index]
        v4, v6, odd = lent["addresses"][index], f"2001:db8::{index + 10}", index in ODD
        self.join_options = f"--address {v4}:{PORT}"
        if case.startswith("ipv6"):
            shell(self.edge, "ip -4 address flush dev eth0")
            self.add_ipv6(v6)
            self.join_options = f"--address [{v6}]:{PORT}"
        if case == "dns":
            self.add_ipv6(v6)
            with open("names", "a") as names:
                for address in [v6] if odd else [v4, v6]:
                    names.write(f"{address} {self.name}.swell.test\n")
            self.join_options = f"--address {self.name}.swell.test:{PORT}"
        if odd and case == "tunnel":
            shell(self.edge, "ip link set eth0 mtu 1400")
        if odd and case in SILENT_MTUS:
            self.drop_above(SILENT_MTUS[case])
        if odd and case in ("nat", "rebind"):
            self.go_behind_nat(index)
            self.join_options = "--behind-nat"
        shell(self.namespace, "ip link set lo up")

    def add_ipv6(self, address):
        # A router looks for its neighbours from a link-local address, and the lab gives it none.
        shell(
            self.hub,
            f"""echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
            ip address add fe80::1/64 dev {self.name} nodad
            ip route add {address}/128 dev {self.name}""",
        )
        shell(
            self.edge,
            f"""ip address add {address}/128 dev eth0 nodad
            ip -6 route add default via fe80::1 dev eth0""",
        )

    def drop_above(self, mtu):
        """A smaller MTU on the hub's device would not be silent: a router answers with ICMP."""
        rules = [
            "add table inet narrow",
            "add chain inet narrow ingress { type filter hook prerouting priority -500; }",
            "add chain inet narrow egress { type filter hook postrouting priority 0; }",
            f"add rule inet narrow ingress iifname {self.name} meta length > {mtu} drop",
            f"add rule inet narrow egress oifname {self.name} meta length > {mtu} drop",
        ]
        shell(self.hub, "nft -f -", "\n".join(rules))

    def go_behind_nat(self, index):
        self.namespace, _ = add_host(self.edge, index)
        shell(self.edge, "nft -f -", FIREWALL)
        for kind in ["", "_stream"]:
            shell(self.edge, f"sysctl net.netfilter.nf_conntrack_udp_timeout{kind}=10")


def request(host, method, path, body=None):
    """Calls a validator's API from inside its namespace. It moves the calling thread there."""
    with open(host.namespace) as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
    token = Path(host.name, "token").read_text().strip()
    connection = http.client.HTTPConnection("127.0.0.1", PORT)
    connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
    return connection.getresponse().read()


def publish(threads, hosts, proposer, slot):
    """Gives each other validator's time, from the start of the publish call."""
    block, start = os.urandom(BLOCK_BYTES), time.monotonic()
    call = threads.submit(request, hosts[proposer], "POST", f"/v1/slots/{slot}/block", block)
    root = json.loads(call.result())["root"]

    def fetch(index):
        got = request(hosts[index], "GET", f"/v1/blocks/{root}?timeout_ms=3800")
        return index, time.monotonic() - start if got == block else float("inf")

    return list(threads.map(fetch, set(range(VALIDATORS)) - {proposer}))


def run_case(swell, case):
    run("mount -t tmpfs none /run")
    Path("links.toml").write_text(SCENARIO)
    lender = subprocess.Popen([swell, "lend-links", "links.toml"], stdin=PIPE, stdout=PIPE)
    lent = json.loads(lender.stdout.readline() or sys.exit("the links could not be built"))
    hosts = [Host(case, index, lent) for index in range(VALIDATORS)]
    for host in hosts:
        options = f"{host.join_options} --up-mbps {MBPS} --down-mbps {MBPS}"
        run(f"{swell} join --out {host.name} --roster roster.toml {options}")
    if case == "dns":
        names = Path("names").resolve()
        shell(lent["hub"], f"dnsmasq -C /dev/null --no-resolv --no-hosts -u root -H {names}")
        Path("resolv.conf").write_text(f"nameserver {HUB_ADDRESS}\n")
        run("mount --bind resolv.conf /etc/resolv.conf")
    entries = " ".join(f"v{index}/entry.toml" for index in range(VALIDATORS))
    run(f"{swell} roster new roster.toml --slot-ms {SLOT_S * 1000} {entries}")
    roster = Path("roster.toml").read_text()
    schedule = [VALIDATORS - 1] * WARM_UP_SLOTS + PROPOSERS
    Path("roster.toml").write_text(roster.replace("first_slot", f"schedule = {schedule}\nfirst_slot"))
    genesis = int(re.search(r"genesis_unix_ms = (\d+)", roster)[1]) / 1000
    for host in hosts:
        config = f"{host.name}/config.toml"
        subprocess.Popen(inside(host.namespace, swell, "run", "--config", config, "--log", "warn"))

    times = []
    with ThreadPoolExecutor(VALIDATORS) as threads:
        for number, proposer in enumerate(PROPOSERS):
            slot = WARM_UP_SLOTS + number
            time.sleep(max(0, genesis + slot * SLOT_S - time.time()))
            times.append(publish(threads, hosts, proposer, slot))
            if case == "rebind" and number == 2:
                for index in ODD:
                    shell(hosts[index].edge, "conntrack --flush")
            if case == "mtu-change" and number == 1:
                for index in ODD:
                    hosts[index].drop_above(1280)
            if case == "mtu-change" and number == 3:
                shell(lent["hub"], "nft delete table inet narrow")
        status = json.loads(threads.submit(request, hosts[0], "GET", "/v1/status").result())
    shell(hosts[0].namespace, f"{swell} doctor --config v0/config.toml")

    pairs = [pair for block in times for pair in block]
    line = f"{case:<10}"
    for name, is_odd in [("odd", True), ("others", False)]:
        seconds = [seconds for index, seconds in pairs if (index in ODD) == is_odd]
        line += f"  {name}: median {statistics.median(seconds):.2f} s, max {max(seconds):.2f} s"
    slowest = " ".join(f"{max(seconds for _, seconds in block):.2f}" for block in times)
    print(f"{line}  by block: {slowest}  narrow paths: {status['narrow_paths']}", flush=True)
    return all(seconds <= DEADLINE_S for _, seconds in pairs)


def main():
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= set(CASES):
        sys.exit(__doc__ + "".join(f"\n    {name:<12}{what}" for name, what in CASES.items()))
    swell, cases = os.path.abspath(sys.argv[1]), sys.argv[2:] or list(CASES)
    if os.getpid() == 1 and os.environ.get("SWELL_OWN_NAMESPACES"):
        sys.exit(0 if run_case(swell, cases[0]) else 1)
    isolate = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
    command = isolate + [sys.executable, os.path.abspath(__file__), swell]
    environment, failed = {**os.environ, "SWELL_OWN_NAMESPACES": "1"}, []
    for case in cases:
        with tempfile.TemporaryDirectory() as folder:
            if subprocess.run(command + [case], cwd=folder, env=environment).returncode:
                failed.append(case)
    sys.exit(f"failed: {' '.join(failed)}" if failed else 0)


if __name__ == "__main__":
    main()
