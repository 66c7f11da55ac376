#!/usr/bin/env python3
"""Runs `swell run` on awkward networks that the kernel makes: NAT, IPv6, DNS and small MTUs.

    sudo scripts/real-network.py target/release/swell [CASE...]

Each case is 16 validators, made with `swell join`, each in a network namespace with a 12.5 Mbps
link. A quarter of them are "odd" in the case's way. Six 2 MB blocks are published, half of them by
odd validators. It fails unless every block comes out everywhere within 2 s. It needs iproute2,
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
}
SILENT_MTUS = {"pppoe": 1492, "black-hole": 1280, "ipv6-hole": 1280}
VALIDATORS, ODD = 16, range(4)
PROPOSERS = [4, 0, 5, 1, 6, 2]
MBPS, BLOCK_BYTES, SLOT_S, WARM_UP_SLOTS, DEADLINE_S = 12.5, 2_000_000, 4, 2, 2.0
PORT = 7400

FIREWALL = """
table ip home {
    chain input { type filter hook input priority 0; policy drop; }
    chain forward {
        type filter hook forward priority 0; policy drop
        ct state established accept
        iifname "lan" accept
    }
    chain out { type nat hook postrouting priority 100; oifname "wan" masquerade fully-random; }
}
"""


def run(line, namespace=None, stdin=None):
    prefix = ["ip", "netns", "exec", namespace] if namespace else []
    done = subprocess.run(prefix + line.split(), input=stdin, text=True, capture_output=True)
    if done.returncode:
        sys.exit(f"{line}:\n{done.stdout}{done.stderr}")
    return done.stdout


def cable(near, near_name, far, far_name):
    """Joins two namespaces, of which the far one may be this process's own."""
    whose = f"netns {far}" if far else ""
    run(f"ip link add {far_name} {whose} type veth peer {near_name} netns {near}")
    for namespace, device in [(near, near_name), (far, far_name)]:
        # Without this, a burst crosses as one packet, and no MTU applies to it.
        run(f"ip link set {device} gso_max_segs 1 up", namespace)


def wire(case, index):
    """Makes one validator's namespace and link, and gives its options for `swell join`."""
    host, port, odd = f"v{index}", f"p{index}", index in ODD
    v4, v6 = f"198.18.0.{index + 10}", f"2001:db8::{index + 10}"
    natted, v6_only = odd and case in ("nat", "rebind"), case.startswith("ipv6")
    edge = f"r{index}" if natted else host
    for namespace in {host, edge}:
        run(f"ip netns add {namespace}")
        run("ip link set lo up", namespace)
    cable(edge, "wan", None, port)
    run(f"ip link set {port} master hub")
    for namespace, device in [(edge, "wan"), (None, port)]:
        run(f"tc qdisc add dev {device} root tbf rate {MBPS}mbit burst 6k latency 100ms", namespace)
    if not v6_only:
        run(f"ip address add {v4}/24 dev wan", edge)
    if v6_only or case == "dns":
        run(f"ip address add {v6}/64 dev wan nodad", edge)
    if odd and case == "tunnel":
        run("ip link set wan mtu 1400", host)
    if odd and case in SILENT_MTUS:
        # A veth takes 4 bytes more than its MTU, for a VLAN tag.
        run(f"ip link set {port} mtu {SILENT_MTUS[case] - 4}")
    if natted:
        cable(host, "lan", edge, "lan")
        run("ip address add 198.19.0.1/24 dev lan", edge)
        run("ip address add 198.19.0.2/24 dev lan", host)
        run("ip route add default via 198.19.0.1", host)
        run("nft -f -", edge, FIREWALL)
        timeouts = [f"net.netfilter.nf_conntrack_udp_timeout{kind}=10" for kind in ("", "_stream")]
        run(f"sysctl net.ipv4.ip_forward=1 {' '.join(timeouts)}", edge)
        return "--behind-nat"
    if case == "dns":
        with open("names", "a") as names:
            names.writelines(f"{ip} {host}.swell.test\n" for ip in ([v6] if odd else [v4, v6]))
        return f"--address {host}.swell.test:{PORT}"
    return f"--address [{v6}]:{PORT}" if v6_only else f"--address {v4}:{PORT}"


def request(index, method, path, body=None):
    """Calls a validator's API from inside its namespace. It moves the calling thread there."""
    with open(f"/run/netns/v{index}") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
    token = Path(f"v{index}/token").read_text().strip()
    connection = http.client.HTTPConnection("127.0.0.1", PORT)
    connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
    return connection.getresponse().read()


def publish(threads, proposer, slot):
    """Gives each other validator's time, from the start of the publish call."""
    block, start = os.urandom(BLOCK_BYTES), time.monotonic()
    reply = threads.submit(request, proposer, "POST", f"/v1/slots/{slot}/block", block).result()

    def fetch(index):
        got = request(index, "GET", f"/v1/blocks/{json.loads(reply)['root']}?timeout_ms=3800")
        return index, time.monotonic() - start if got == block else float("inf")

    return list(threads.map(fetch, set(range(VALIDATORS)) - {proposer}))


def run_case(swell, case):
    run("mount -t tmpfs none /run")
    run("ip link add hub up type bridge")
    for index in range(VALIDATORS):
        options = f"{wire(case, index)} --up-mbps {MBPS} --down-mbps {MBPS}"
        run(f"{swell} join --out v{index} --roster roster.toml {options}")
    if case == "dns":
        run("ip address add 198.18.0.1/24 dev hub")
        run(f"dnsmasq -C /dev/null --no-resolv --no-hosts -u root -H {os.getcwd()}/names")
        Path("resolv.conf").write_text("nameserver 198.18.0.1\n")
        run("mount --bind resolv.conf /etc/resolv.conf")
    entries = " ".join(f"v{index}/entry.toml" for index in range(VALIDATORS))
    run(f"{swell} roster new roster.toml --slot-ms {SLOT_S * 1000} {entries}")
    roster = Path("roster.toml").read_text()
    schedule = [VALIDATORS - 1] * WARM_UP_SLOTS + PROPOSERS
    Path("roster.toml").write_text(roster.replace("first_slot", f"schedule = {schedule}\nfirst_slot"))
    genesis = int(re.search(r"genesis_unix_ms = (\d+)", roster)[1]) / 1000
    for index in range(VALIDATORS):
        line = f"ip netns exec v{index} {swell} run --config v{index}/config.toml --log warn"
        subprocess.Popen(line.split())

    times = []
    with ThreadPoolExecutor(VALIDATORS) as threads:
        for number, proposer in enumerate(PROPOSERS):
            slot = WARM_UP_SLOTS + number
            time.sleep(max(0, genesis + slot * SLOT_S - time.time()))
            times.append(publish(threads, proposer, slot))
            if case == "rebind" and number == 2:
                for index in ODD:
                    run("conntrack --flush", f"r{index}")
        status = json.loads(threads.submit(request, 0, "GET", "/v1/status").result())
    run(f"{swell} doctor --config v0/config.toml", "v0")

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
