"""Each call ends in time and names the true cause, whatever is wrong with the node."""

import time

from rig import background, block, happens, in_parallel, require, until

NOTHING = "07" * 32


def reason(reply):
    return reply.status, (reply.json or {}).get("reason")


def says(node, word, seconds=30):
    """Whether /readyz comes to give this reason. The status and the command must then agree."""
    if not happens(lambda: reason(node.readiness()) == (503, word), seconds):
        return False
    cause = node.status()["not_ready"]
    return cause["reason"] == word and cause["message"] in node.swell("status").stdout


def questions(node, slot):
    """The calls that a node can answer only if it has caught up, by their names."""
    calls = {
        "header": lambda: node.header(NOTHING),
        "header of a slot": lambda: node.header(NOTHING, slot=slot),
        "list": lambda: node.slot_blocks(slot),
        "certificate": lambda: node.certificate(NOTHING, timeout_ms=500),
    }
    return dict(zip(calls, in_parallel(lambda it: it(), calls.values()), strict=True))


def assert_asks_again(node, slot, word):
    for name, reply in questions(node, slot).items():
        assert (reply.error, reason(reply)) == ("catching_up", (503, word)), (name, reply)
        assert reply.seconds < 3, (name, reply.seconds)
    end = node.read_stream(slot, timeout_ms=500).json
    assert (end["verdict"], end.get("reason")) == ("timeout", word)


def test_a_validator_that_starts_alone_names_the_quorum(network):
    net = network(4, "--told-slots").start(nodes=[])
    node = net[0].start()
    node.advance(5)
    assert says(node, "no_quorum")
    assert_asks_again(node, 1, "no_quorum")
    assert reason(node.fetch(NOTHING, 100)) == (503, "no_quorum")


def test_a_validator_that_loses_its_quorum_blames_no_twin(network):
    net = network(4, "--slot-ms", 500).up()
    slot = net.next_turn(net[0])
    data = block()
    root = net[0].publish(slot, data)
    net[2].kill()
    net[3].kill()
    assert says(net[0], "no_quorum")
    # Grants of the key run out within this time.
    end = time.monotonic() + 30
    while time.monotonic() < end:
        assert reason(net[0].readiness()) == (503, "no_quorum")
        time.sleep(0.5)
    assert_asks_again(net[0], slot + 1, "no_quorum")
    assert net[0].get(root) == data
    assert net[0].header(root, slot=slot)["slot"] == slot
    assert net[0].custody(root)
    supplied = net[0].offer_supply(block())
    assert supplied.seconds < 8 and (supplied or supplied.error == "catching_up"), supplied
    drained = net[0].swell("drain", "--timeout", "1")
    assert drained.returncode == 1 and "do not wipe" in drained.stdout


def test_a_follower_with_no_upstream_says_so(network):
    net = network(4, "--told-slots")
    follower = net.add_follower([net[0]]).start()
    follower.advance(5)
    assert says(follower, "no_upstream")
    assert_asks_again(follower, 1, "no_upstream")
    assert reason(follower.fetch(NOTHING, 100)) == (503, "no_upstream")

    net.start()
    net.advance(5)
    net.wait_ready(net.nodes)
    root = net.proposer(5).publish(5, block())
    require(follower.fetch(root, 10_000), "the follower does not get the block")
    net[0].kill()
    assert says(follower, "no_upstream")
    assert_asks_again(follower, 1, "no_upstream")
    assert reason(follower.fetch(NOTHING, 100)) == (503, "no_upstream")
    assert reason(follower.certificate(root, slot=5, timeout_ms=500)) == (503, "no_upstream")
    supplied = follower.offer_supply(block())
    assert supplied.seconds < 8, supplied


def test_a_node_whose_slot_is_wrong_says_which_way(network):
    net = network(4, "--slot-ms", 500)
    net.set_genesis(5000)
    net[2].clock.skew(-600)
    net[3].clock.skew(600)
    net.start(nodes=net[:3])
    assert says(net[2], "behind")
    net[2].stop()
    net[2].clock.skew(0)
    net.start(nodes=net[2:])
    assert says(net[3], "ahead")


def test_every_call_ends_beside_a_frozen_disk(network):
    net = network(4, "--told-slots").start()
    net.advance(1)
    net.wait_ready()
    data = block()
    root = net.proposer(1).publish(1, data)
    node = next(it for it in net if it is not net.proposer(1))
    until(lambda: node.custody(root), 10, "the node has no custody")
    certificate = require(node.certificate(root)).json
    with node.disk.frozen():
        writes = [
            background(node.offer_supply, block()),
            background(node.offer_supply, block()),
            background(node.call, "/v1/epochs", net.epoch(50, net.validators)),
            background(node.call, "/v1/epochs", net.epoch(60, net.validators)),
        ]
        assert says(node, "disk_slow", 8)
        reads = [
            node.fetch(root),
            node.header(root),
            node.slot_blocks(1),
            node.read_stream(1),
            node.certificate(root),
            node.verify(certificate),
            node.call(f"/v1/blocks/{root}/custody"),
            node.chunk(root),
            node.drain_status(),
            node.call("/metrics"),
            node.call("/v1/slots/2", b""),
        ]
        assert all(it.status and it.status < 500 and it.seconds < 2 for it in reads), reads
        assert node.get(NOTHING, 100) == "missing"
        writes.append(background(node.begin_drain))
        for write, most_s in zip(writes, [20, 20, 12, 12, 12], strict=True):
            reply = write.result()
            assert reason(reply) == (503, "disk_slow") and reply.seconds < most_s, reply
    require(node.cancel_drain(), "the drain is not cancelled")
    assert happens(node.is_ready, 20)
    assert node.offer_supply(block())
