"""A negative answer is about the node that gives it."""

import json

from rig import background, block, happens, require


def told(network, *flags):
    net = network(4, "--told-slots", *flags).start()
    net.advance(1)
    return net.wait_ready()


def test_a_list_names_the_proposer_until_its_header_comes(network):
    net = told(network)
    proposer = net.proposer(1)
    for node in net:
        listed = node.slot_blocks(1)
        assert (listed["blocks"], listed["unheard"]) == ([], [proposer.key])
        assert listed["knows_all_proposers"]
    assert f"unheard: {proposer.key}" in net[0].swell("blocks", "1").stdout
    root = proposer.publish(1, block())
    for node in net:
        assert happens(lambda node=node: node.slot_blocks(1)["unheard"] == [], 5)
        assert [it["root"] for it in node.slot_blocks(1)["blocks"]] == [root]
    assert json.loads(net[0].swell("blocks", "1", "--json").stdout)["unheard"] == []


def test_a_list_says_that_no_proposer_is_known(network):
    net = network(4, "--told-slots", "--told-proposers").start()
    net.advance(1)
    listed = net[0].wait_ready().slot_blocks(1)
    assert (listed["proposers"], listed["knows_all_proposers"]) == ([], False)
    assert "knows no proposer" in net[0].swell("blocks", "1").stdout


def test_a_header_is_the_latest_unless_a_slot_is_named(network):
    net, data = told(network), block()
    for slot in (1, 2):
        net.advance(slot)
        root = net.proposer(slot).publish(slot, data)
    for node in net:
        assert happens(lambda node=node: node.header(root)["slot"] == 2, 5)
        assert [node.header(root, slot=it)["slot"] for it in (1, 2)] == [1, 2]
        assert node.header(root, slot=0).error == "missing"
    assert net[0].header(root, proposer=net[0].key).status == 400


def test_only_a_named_slot_has_expired(network):
    net = network(4, "--slot-ms", 100, "--retained-slots", 100).up()
    slot = net.next_turn(net[0])
    root = net[0].publish(slot, block())
    net.wait_for_slot(slot + 110)
    assert happens(lambda: net[1].get(root, 100, slot=slot) == "expired", 20)
    assert net[1].get(root, 100) == "missing"
    assert net[1].slot_blocks(slot).error == "expired"
    for flags, word in (((), "missing"), (("--slot", str(slot)), "expired")):
        done = net[1].swell("get", root, "--timeout-ms", "100", *flags)
        assert done.returncode == 3 and done.stdout.startswith(word), done.stdout


def test_only_the_proposer_abandons_a_stream(network):
    net = told(network)
    reader = next(it for it in net if it not in (net.proposer(1), net.proposer(2)))
    reading = background(reader.read_stream, 1)
    writer = net.proposer(1).open_stream(1).write(block(200_000))
    require(happens(lambda: reader.read_stream(1, timeout_ms=200).body, 10), "no slice comes")
    writer.abandon()
    assert reading.result().json == {"verdict": "abandoned", "reason": "withdrawn"}
    net.advance(2)
    net.advance(6)
    assert reader.read_stream(2).json == {"verdict": "missing"}
    assert reader.swell("read", "2").stdout.startswith("missing")
