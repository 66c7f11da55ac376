"""Names with several addresses, in `sentries` and in `advertise`."""

import time

import pytest

from regressions.operation.test_moves import USE_HOSTS_FILE
from regressions.operation.test_sentries import Sentry, set_address
from rig import block, happens, in_parallel
from rig.sandbox import run

TOLD = ("--told-slots", "--schedule", "0,1")


def batch(host, commands):
    run(*(host.prefix if host else ()), "ip", "-batch", "-", stdin=commands)


def add_ipv6(host):
    prefix = f"fd61:{host.ip.split('.')[2]}:"
    run("sysctl", "-qw", "net.ipv6.conf.all.forwarding=1")
    batch(None, f"addr add {prefix}:1/64 dev {host.device} nodad")
    batch(host, f"addr add {prefix}:2/64 dev eth0 nodad\nroute add default via {prefix}:1")
    return f"{prefix}:2"


def carries_blocks(net, first_slot=2, size=2_000_000):
    """Node 0 and node 1 each publish a block, which all must have within 2 s and some slack."""
    net.advance(first_slot)
    assert happens(net[0].is_ready, 30), (net[0].readiness(), net[0].status()["sentries"])
    net.wait_ready()
    for slot in (first_slot, first_slot + 1):
        net.advance(slot)
        data, proposer = block(size), net.proposer(slot)
        reply, began = proposer.insist(slot, data, 25), time.monotonic()
        assert reply, reply
        got = in_parallel(lambda node, it=reply: node.get(it.root, 15_000) == data, net)
        print(f"{proposer}: {got} after {time.monotonic() - began:.2f} s")
        assert all(got) and time.monotonic() - began < 4


def over_ipv6(net, node):
    """The node reaches its two sentries over IPv6. Peers reach them over IPv4."""
    sentries = [Sentry(net, node.key, nth) for nth in range(2)]
    public = [it.address for it in sentries]
    set_address(net, node, public[0])
    add_ipv6(node.host)
    for sentry in sentries:
        sentry.ipv6, sentry.address = add_ipv6(sentry.host), f"[::]:{sentry.port}"
        sentry.start()
    inner = [f"[{it.ipv6}]:{it.port}" for it in sentries]
    node.configure(listen=f"[::]:{node.port}", sentries=inner, advertise=public)
    time.sleep(2)
    return sentries


def second_uplink(node):
    """A second provider, with routes by source address and strict filters on reverse paths."""
    outside = f"""link add second type veth peer name eth1 netns {node.host.namespace}
        addr add 10.62.0.1/24 dev second
        link set second up"""
    batch(None, outside)
    inside = """addr add 10.62.0.2/24 dev eth1
        link set eth1 up
        route add default via 10.62.0.1 table 2
        rule add from 10.62.0.2 table 2"""
    batch(node.host, inside)
    for prefix in (node.host.prefix, ()):
        run(*prefix, "sysctl", "-qw", "net.ipv4.conf.all.rp_filter=1")
    return "10.62.0.2"


@pytest.mark.bug("C192")
@pytest.mark.nightly
def test_a_host_with_only_ipv6_reaches_sentries_whose_names_have_both_families(network, trigger):
    net = network(4, *TOLD, hosts=True)
    node, names = net[0], net.logs / "hosts"
    sentries = over_ipv6(net, node)
    lines = [f"{it.ipv6} sentry-{it.port}.test\n" for it in sentries]
    lines += [f"{it.host.ip} sentry-{it.port}.test\n" for it in sentries if trigger]
    names.write_text("".join(lines))
    batch(node.host, f"addr del {node.host.ip}/24 dev eth0")
    node.prefix = ["unshare", "-m", "sh", "-c", USE_HOSTS_FILE, names]
    node.configure(sentries=[f"sentry-{it.port}.test:{it.port}" for it in sentries])
    carries_blocks(net.start())


@pytest.mark.bug("C193")
@pytest.mark.nightly
def test_both_addresses_of_an_advertised_name_are_used(network, trigger):
    net = network(4, *TOLD, hosts=True)
    node, names = net[0], net.logs / "hosts"
    second = second_uplink(node)
    names.write_text(f"{node.host.ip} both.test\n{second} both.test\n")
    node.prefix = ["unshare", "-m", "sh", "-c", USE_HOSTS_FILE, names]
    both = [f"both.test:{node.port}"] if trigger else [node.address, f"{second}:{node.port}"]
    node.configure(listen=f"0.0.0.0:{node.port}", advertise=both)
    carries_blocks(net.start())
    happens(lambda: node.status()["paths"]["with_spare"] == 3, 20)
    print(node.status()["addresses"]["advertised"])
    net.links.drop(f"iifname {node.host.device}", f"oifname {node.host.device}")
    time.sleep(3)
    carries_blocks(net, 4)
