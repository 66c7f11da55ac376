"""A follower with `--trust-upstreams` needs no chain."""

import time

import pytest

from rig import block, happens, until


def lists(node, blocks):
    replies = {root: node.slot_blocks(slot) for slot, root in blocks.items()}
    return all(it and root in str(it.json) and node.custody(root) for root, it in replies.items())


def reason(node):
    return (node.readiness().json or {}).get("reason")


def run_chain(net, validators, slots, pause=0.1):
    """Tells only the validators of each slot and its proposer, and has that publish."""
    blocks = {}
    for slot in slots:
        proposer = validators[slot % len(validators)]
        net.advance(slot, [it for it in net.running if it.key in net.voters], proposer)
        data = block()
        until(lambda: proposer.offer(slot, data), 20, f"no block in slot {slot}")  # noqa: B023
        blocks[slot] = proposer.publish(slot, data, wait=None)
        time.sleep(pause)
    return blocks


def told_network(network):
    net = network(5, "--rounds-per-height", 1, "--slot-ms", 1000, stakes=[1, 1, 1, 1, 0])
    net.voters = {node.key for node in net}
    return net


def give(net, first_slot, members):
    epoch = net.epoch(first_slot, members, told_proposers=True)
    net.give(epoch, [it for it in net.running if it.key in net.voters])
    return epoch


@pytest.mark.seconds(40)
def test_two_tiers_get_slots_proposers_and_sets_through_a_crash_and_a_dead_upstream(network):
    net = told_network(network)
    first = net.add_follower(net[1:3])
    second = net.add_follower([first])
    second.configure(trust_upstreams=True)
    first.flags += ["--trust-upstreams"]
    net.start(nodes=net.nodes).wait_ready([*net[:4], first, second])
    epoch = give(net, 8, net[1:])
    blocks = run_chain(net, net[:4], range(1, 8)) | run_chain(net, net[1:], range(8, 14))
    assert happens(lambda: lists(first, blocks) and lists(second, blocks), 10)
    taken = second.call("/v1/epochs").json
    assert taken == net[1].call("/v1/epochs").json
    assert [(it["first_slot"], it["seed"]) for it in taken[1:]] == [(8, epoch["seed"])]
    second.give(taken[1])

    first.kill()
    assert happens(lambda: reason(second) == "no_upstream", 10)
    give(net, 16, net[:4])
    blocks |= run_chain(net, net[1:], range(14, 16)) | run_chain(net, net[:4], range(16, 20))
    first.start()
    assert happens(lambda: lists(first, blocks) and lists(second, blocks), 20)

    net[1].kill()
    rest = [net[0], net[2], net[3]]
    give(net, 24, [*rest, net[4]])
    blocks = run_chain(net, rest, range(22, 30), pause=0.5)
    assert happens(lambda: lists(first, blocks) and lists(second, blocks), 20)
    assert (second.status()["slot"], second.status()["epoch"]) == (29, 24)
    assert happens(lambda: first.is_ready() and second.is_ready(), 10)


@pytest.mark.wrong_answer
def test_one_upstream_with_a_false_chain_decides_nothing_and_an_own_chain_overrides(network):
    net = network(4, "--told-slots", "--schedule", 1)
    follower = net.add_follower(net[:3])
    follower.flags += ["--trust-upstreams"]
    net.up(nodes=net.nodes).advance(3, list(net))
    net[0].give(net.epoch(5, [net[0]]))
    net[0].advance(100_000)
    net.advance(6, net[1:])
    assert happens(lambda: follower.status()["slot"] == 6, 5)
    assert not happens(lambda: len(follower.call("/v1/epochs").json) > 1, 3)
    assert follower.status()["slot"] == 6 and follower.is_ready()

    follower.advance(5)
    net.advance(7, net[1:])
    assert not happens(lambda: follower.status()["slot"] != 5, 2)


def test_a_follower_without_slots_says_why_it_is_not_ready(network):
    net = network(4, "--told-slots", "--schedule", 0)
    plain, trusting = net.add_follower(net[:2]), net.add_follower(net[:2])
    trusting.flags += ["--trust-upstreams"]
    net.up(nodes=net.nodes).advance(50, list(net))
    assert happens(lambda: reason(plain) == "behind", 10)
    assert "--trust-upstreams" in plain.readiness()["message"]
    assert happens(lambda: trusting.status()["slot"] == 50 and trusting.is_ready(), 10)
    [node.kill() for node in net[1:]]
    assert happens(lambda: reason(trusting) == "no_tips", 10)
