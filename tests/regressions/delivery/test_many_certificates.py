"""Any node gathers a certificate for any retained block, also behind NAT and many at once."""

import resource
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.answers.asking import Certified
from regressions.steps import crowd, in_a_loop, on_hosts, start_together
from rig import background, block, happens, in_parallel, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(90)]
FAST = ("--max-up-mbps", 100, "--max-down-mbps", 100)


def four_proposers(network, count, slot_ms, bls=False):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    flags = ("--slot-ms", slot_ms, "--proposers-per-slot", 4)
    return network(count, *flags, schedule=[0, 1, 2, 3], bls=bls)


def publish_tiny_blocks(net, count, then):
    first = net.slot() + 2

    def propose(node):
        for slot in range(first, first + count):
            net.wait_for_slot(slot)
            if reply := node.offer(slot, block(100)):
                then(reply.root, slot, node)

    in_parallel(propose, net[:4])


@pytest.mark.bug("M37")
def test_a_follower_behind_nat_is_asked_for_600_at_once(network, trigger):
    net, roots = four_proposers(network, 7, 160), []
    net.hide(net[4:])
    follower = net.add_follower([net[6]])
    net.up("--other-followers", 3, *FAST, nodes=net.nodes)
    time.sleep(3)
    publish_tiny_blocks(net, 150, lambda root, *_: roots.append(root))
    require(len(roots) > 450, "too few blocks were published")
    time.sleep(5)
    end = time.monotonic() + 45

    def comes(root):
        left = end - time.monotonic()
        return left > 0 and happens(
            lambda: follower.certificate(root, threshold="two_thirds"), left, 0.1
        )

    with ThreadPoolExecutor(len(roots) if trigger else 100) as pool:
        assert sum(pool.map(comes, roots)) == len(roots)


@pytest.mark.bug("M36")
@pytest.mark.parametrize("bls", [False, True], ids=["receipts", "bls"])
def test_ten_validators_behind_nat_ask_for_each_blocks(network, trigger, bls):
    net, calls = four_proposers(network, 14, 400, bls), []
    net.hide(net[4:] if trigger else [])
    net.up("--coding-threads", 1, *FAST)
    time.sleep(4)

    def ask(node, root, slot, proposer):
        require(node.fetch(root, 12_000))
        asked = {"threshold": "two_thirds", "slot": slot, "proposer": proposer.key}
        return node.certificate(root, timeout_ms=12_000, **asked).error

    publish_tiny_blocks(
        net, 125, lambda *it: calls.extend([background(ask, node, *it) for node in net[4:]])
    )
    require(len(calls) > 1250, "too few blocks were published")
    errors = Counter(it.result() for it in calls)
    require(not errors["no answer"], "a node does not answer")
    assert errors[None] > 0.99 * len(calls), errors


@pytest.mark.bug("M33")
def test_forwarders_ask_a_proposer_behind_nat_for_its_share(network, trigger):
    net = crowd(network, 9, "--slot-ms", 500, stakes=[1, 1, 0, 0, 1, 1, 1, 1, 1])
    old, new, hidden = net[:2], net[2:4], net[4:]
    net.hide(hidden)
    net.roster.set_epoch(schedule=[2 if trigger else 0])
    entries = net.entries(new) + net.roster["epoch"][0]["validators"][2:]
    net.roster.add(net.epoch(40, [], schedule=[0, 1]) | {"validators": entries})
    net.start().wait_ready(old + hidden)
    require(net.slot() < 25, "the start took too long")
    net.wait_for_slot(25)
    it = Certified(net.proposer(25), 25, block())

    def gathers(node):
        return node.certificate(it.root, threshold="two_thirds", timeout_ms=20_000)

    require(all(node.get(it.root, 12_000) == it.data for node in net) and gathers(hidden[1]))
    net.wait_for_slot(60)
    for node in old:
        node.kill()
    time.sleep(5)
    require(gathers(new[0]))
    replies = [gathers(node) for node in hidden[2:4]]
    require(all(node.custody(it.root) for node in hidden), "a signer has lost the block")
    assert all(replies), replies


@pytest.mark.bug("C150")
@pytest.mark.crowd
def test_a_busy_proposer_and_its_follower_give_a_past_slots_certificate_soon(network, trigger):
    net = on_hosts(network, 50, "--slot-ms", 2000, "--schedule", 0)
    start_together(net)
    asked = [net.wait_ready()[0], net.add_follower([net[0]]).start().wait_ready()]
    net.wait_for_slot(slot := net.slot() + 2)
    root = net[0].publish(slot, block(100_000))
    require(all(it.certificate(root, slot=slot) for it in asked))
    in_a_loop(net, lambda: net[0].offer(net.next_turn(net[0]), block()), 0)
    net.wait_for_slot(slot + 2)

    def gives(node):
        named = None if trigger else slot
        return happens(lambda: node.certificate(root, timeout_ms=500, slot=named), 15, pause=0.1)

    assert all(in_parallel(gives, asked))


@pytest.mark.bug("M30")
@pytest.mark.parametrize("upstreams", [1, 2])
def test_a_follower_gathers_eighty_a_second(network, trigger, upstreams):
    net, calls = four_proposers(network, 4, 50, bls=True), []
    follower = net.add_follower(net[1 : 1 + upstreams])
    net.up("--other-followers", 1, nodes=net.nodes)
    time.sleep(4)

    def ask(root):
        require((node := follower if trigger else net[1]).fetch(root, 12_000))
        return node.certificate(root).error

    publish_tiny_blocks(net, 400, lambda root, *_: calls.append(background(ask, root)))
    require(len(calls) > 1200, "this machine has published too few blocks")
    assert [it.result() for it in calls].count("not_dispersed") < len(calls) / 100
