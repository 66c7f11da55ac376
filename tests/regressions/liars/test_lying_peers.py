"""One liar bans no honest node, holds none up, fills no disk, and gets no second signature."""

import contextlib
import json
import os
import re
import socket
import time

import pytest

from regressions.chains import name_proposer
from regressions.steps import by_clock, drains, in_a_loop, told, walk
from rig import background, block, happens, in_parallel, require, until
from rig.sandbox import run

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(90)]
IN_TURN, NAMED = [0, 1, 2, 3], ("--told-slots", "--told-proposers")


def beside_a_liar(net, liar, seconds, *mode):
    """Starts the validators, of which the last lies."""
    net.start(nodes=net[:-1])
    return liar(net[-1:], seconds, *mode)


def publish(node, data, wait=None):
    """Publishes in one of the node's next turns by the clock. Returns the root."""
    offers = (node.offer(node.network.next_turn(node), data, wait=wait) for _ in range(20))
    return require(next(filter(None, offers), None), f"{node} does not publish").root


def wait_for(node, root, seconds):
    """How long a client that keeps asking waits for the block, or None if it does not come."""
    began = time.monotonic()
    if happens(lambda: node.fetch(root, 3000), seconds, pause=0):
        return time.monotonic() - began


def banned(nodes):
    """The keys that these nodes have banned."""
    lines = [line for it in nodes for line in it.log().splitlines() if "is banned" in line]
    return {re.search(r"[0-9a-f]{64}", it)[0] for it in lines}


def assert_no_honest_ban(honest):
    assert not banned(honest) & {it.key for it in honest}


def held(nodes, roots):
    return sum(bool(node.chunk(root)) for node in nodes for root in roots)


@pytest.mark.bug("C18")
def test_a_false_recipe_of_its_own_block_gets_no_honest_relay_banned(network, liar, trigger):
    net = network(4, "--slot-ms", 6000, schedule=[0, 3, 3, 0, 1, 2])
    net.set_genesis(1, 5)
    lying = beside_a_liar(net, liar, 60, "frame", "attack" if trigger else "control", "1:0", "2:1")
    net.wait_ready(net[:3])
    lying.hear(), lying.hear()
    net.wait_for_slot(3)
    root = net[0].publish(3, b"honest" * 10_000, wait=None)
    time.sleep(2)
    wait_for(net[1], root, 25)
    assert_no_honest_ban(net[:3])
    require(trigger or not banned(net[:3]), "the liar was banned for nothing")


@pytest.mark.bug("C18")
def test_a_false_recipe_of_anothers_block_gets_no_honest_relay_banned(network, liar, trigger):
    """For a second the proposer reaches only the liar, as if it were the first hop."""
    net = network(9, "--slot-ms", 6000, schedule=[1, 1, 1, 0])
    net.set_genesis(1, 5)
    net.start("--coding-threads", 2, nodes=net[:8])
    lying = liar(net[8:], 60, "tamper", "attack" if trigger else "control")
    net.wait_ready(net[:8]).wait_for_slot(3, -0.5)
    victims = sorted(net[1:8], key=lambda it: -it.status()["subscribers"])[:2]
    print(*(it.number for it in victims), file=lying.process.stdin, flush=True)
    net.wait_for_slot(3)
    data = b"".join(b"transfer %d coins to account %d; " % (it % 97, it) for it in range(60_000))
    with net.links.cut([net[0]], net[1:8], one_way=True):
        net[0].publish(3, data, wait=None)
        time.sleep(1)
    time.sleep(4)
    lying.kill()
    lying.hear()
    assert_no_honest_ban(net[:8])


@pytest.mark.bug("C46")
def test_a_certificate_with_long_receipts_gets_no_forwarder_banned(network, liar, trigger):
    net, data = network(9, *NAMED, "--slot-ms", 1000, "--retained-slots", 100), block(32_000_000)
    honest = net[:6]
    net.start(nodes=honest).advance(0, proposer=net[2])
    net.wait_ready(honest)
    time.sleep(5)
    net.advance(1, proposer=net[2])
    offers = (net[2].offer(1, data, wait="dispersed") for _ in range(3))
    published = require(next(filter(None, offers), None), "the block gets no certificate")
    time.sleep(2)
    for slot in range(2, 130):
        net.advance(slot, proposer=net[2])
        time.sleep(0.05)
    for node in net[:2]:
        node.kill()
        node.start()
    net.advance(130, proposer=net[2])
    lying = liar(net.wait_ready(honest)[6:], 120)
    lying.tell("slot", 130)
    certificate = json.dumps(published["certificate"], separators=(",", ":"))
    lying.tell("certificate", 0, "scattered" if trigger else "plain", certificate)
    time.sleep(8)
    in_parallel(lambda it: wait_for(it, published.root, 6), net[:2])
    assert_no_honest_ban(honest)


@pytest.mark.bug("C45")
@pytest.mark.seconds(300)
def test_datagrams_that_come_after_their_aliases_went_round_get_nobody_banned(network, trigger):
    """All are honest. The network holds one in eight sealed datagrams from node 0 to node 1."""
    net = network(4, *by_clock(1000, 10), "--proposers-per-slot", "all").up()
    hold = net.sandbox.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    hold.bind(("127.0.0.1", 22000))
    hold.settimeout(0.1)
    time.sleep(5)
    datagrams, counts, slots, began = [], [0] * 16, [0] * 16, time.monotonic()

    def divert(how):
        rules = f"udp sport {net[0].port} udp dport {net[1].port} @th,64,2 0 {how} accept; "
        rules += f"udp sport 22000 udp sport set {net[0].port}"
        chain = f"chain out {{ type filter hook output priority 0; {rules}; }}"
        run(
            "nft",
            "-f",
            "-",
            stdin=f"table ip delay\ndelete table ip delay\ntable ip delay {{ {chain}; }}",
        )

    def propose(lane):
        slot = slots[lane] = max(slots[lane] + 4, net.slot() // 4 * 4 - 8 + lane // 4)
        net.wait_for_slot(slot, 0)
        is_long = lane == 0 and slot % 16 == 0 and sum(counts) < 1600
        counts[lane] += bool(net[lane % 4].offer(slot, block(200_000 if is_long else 16)))

    divert("numgen inc mod 8 0 udp dport set 22000")
    for lane in range(16):
        in_a_loop(net, lambda lane=lane: propose(lane), 0)
    while sum(counts) < 1600 and time.monotonic() - began < 60:
        with contextlib.suppress(TimeoutError):
            datagrams.append(hold.recv(2000))
    divert("udp dport set 9")
    require(len(datagrams) >= 20, "too few datagrams were held")
    until(lambda: sum(counts) >= 66_100, began + 500 - time.monotonic(), "too few blocks", 0.02)
    for datagram in datagrams if trigger else ():
        hold.sendto(datagram, ("127.0.0.1", net[1].port))
    time.sleep(3)
    assert not banned(net)


@pytest.mark.bug("C52")
def test_a_lying_upstream_does_not_keep_a_follower_from_its_honest_one(network, liar, trigger):
    net = network(4, "--slot-ms", 200, schedule=[1, 1, 1, 0, 2, 3])
    follower, lying = net.add_follower([net[0], net[3]]), beside_a_liar(net, liar, 175)
    lying.tell("lists_to", "follower")
    net.wait_ready(net[:3])
    time.sleep(2)
    roots = [publish(net[1], block()) for _ in range(40)]
    time.sleep(5)
    for it in range(12):
        lying.tell("list", "junk", 6 * it + 5, 1)
        if trigger:
            lying.tell("announce", 6 * it + 5, 60 if it < 5 else 400 * it)
    follower.start()
    assert happens(lambda: all(map(follower.custody, roots)), 120, pause=1)


@pytest.mark.open
def test_a_liar_that_lists_blocks_and_goes_does_not_delay_a_followers_readiness(
    network, liar, trigger
):
    """A header whose block nobody has may cost a start 12 s."""
    net = network(4, "--slot-ms", 200, "--retained-slots", 1000, schedule=[1, 1, 1, 0, 2, 3])
    follower, lying = net.add_follower([net[0], net[3]]), beside_a_liar(net, liar, 170)
    lying.tell("lists_to", "follower")
    net.wait_ready(net[:3]).wait_for_slot(6)
    root = publish(net[1], block(1000))
    lying.tell("list", "junk", 5, 1)
    follower.start()
    until(lambda: follower.custody(root), 30, "the follower lacks the honest block")
    until(lambda: (follower.slot_blocks(5).json or {}).get("blocks"), 10, "the liar lists nothing")
    if trigger:
        lying.kill()
    assert happens(follower.is_ready, 30), follower.readiness()


@pytest.mark.bug("C47")
def test_headers_for_the_last_slot_keep_no_follower_unready(network, liar, trigger):
    net = network(4, "--slot-ms", 200, schedule=[1, 1, 1, 0, 2, 3])
    follower, lying = net.add_follower(net[:2]), beside_a_liar(net, liar, 170)
    net.wait_ready(net[:3])
    time.sleep(2)
    for root in [publish(net[1], block(1000)) for _ in range(40)]:
        lying.tell("lists_to")
        lying.tell("list", root, 2**64 - (1 if trigger else 2), 1)
    lying.tell("lists_to", 0, 1, 2)
    happens(lambda: all(lying.tell("unlisted", it) == "0" for it in range(3)), 60, pause=0.2)
    time.sleep(1)
    lying.kill()
    assert happens(follower.start().is_ready, 100)


@pytest.mark.bug("C48")
@pytest.mark.parametrize("wipes", [False, True], ids=["told_slots", "a_new_disk"])
def test_a_keeper_that_replays_a_pins_record_keeps_no_node_unready(network, liar, trigger, wipes):
    flags = by_clock(100, 100) if wipes else ("--told-slots", "--slot-ms", 1000)
    net, slots = network(4, *flags, schedule=IN_TURN), iter(range(1, 1000))
    lying = beside_a_liar(net, liar, 175)

    def play():
        slot = next(slots)
        for node in net[:3]:
            node.call(f"/v1/slots/{slot}", b"")
        if slot % 4 in (1, 2):
            net[slot % 4].offer(slot, block(1000))

    if not wipes:
        in_a_loop(net, play, 1)
    net.wait_ready(net[:3])
    time.sleep(2)
    net[0].supply(block(10_000))
    time.sleep(15 if wipes else 5)
    if trigger:
        lying.tell("replay")
    net[0].kill()
    if wipes:
        net[0].disk.wipe()
    assert happens(net[0].start().is_ready, 140)


@pytest.mark.bug("C49")
def test_131000_pin_records_do_not_freeze_a_node(network, liar, trigger):
    net, faults = network(4, "--slot-ms", 1000, schedule=IN_TURN), []
    lying = beside_a_liar(net, liar, 175)
    root = publish(net.wait_ready(net[:3])[1], b"held", "dispersed")
    lying.tell("pins", 0, 131_000)
    lying.tell("compare", 0, "with" if trigger else "without", 224)
    time.sleep(5)
    end, turn = time.monotonic() + 45, 0

    def ask():
        faults.extend(it for it in (net[0].fetch(root, 1000), net[0].readiness()) if not it)

    in_a_loop(net, ask, 0.5)
    while time.monotonic() < end:
        seconds = wait_for(net[0], publish(net[1 + turn % 2], block(1_000_000)), 15) or 15
        faults.extend([seconds] * (round(seconds, 1) > 2.8))
        turn += 1
    assert len(faults) < 5, faults


@pytest.mark.bug("C51")
@pytest.mark.parametrize("bls", [False, True], ids=["receipts", "bls"])
def test_a_followers_wishes_for_certificates_stall_no_live_block(network, liar, trigger, bls):
    net = network(4, *by_clock(100, 50), schedule=IN_TURN, bls=bls).up("--other-followers", 1)
    follower = liar(net[:1], 200, victims=net[:1], strangers=1)
    learning = background(follower.tell, "learn", 0, 520)
    while not learning.done():
        net.wait_for_slot(slot := net.slot() + 1, 0)
        net[slot % 4].offer(slot, block(10))
    learning.result()
    time.sleep(10)
    if trigger:
        follower.tell("wish", 0)
    time.sleep(15)
    end = time.monotonic() + 70
    while time.monotonic() < end:
        data = block(1_000_000)
        assert net[0].offer(net.next_turn(net[0]), data, wait="dispersed").seconds < 5.25
        assert (wait_for(net[0], publish(net[1], block(1_000_000)), 12) or 12) < 5.25
        time.sleep(1)


@pytest.mark.bug("M14")
def test_headers_that_keep_expiring_do_not_keep_a_block_missing(network, liar, trigger):
    net, data = network(4, "--slot-ms", 200, schedule=IN_TURN), block(2_000_000)
    net.set_genesis(10_000)
    net[0].flags = ["--max-down-mbps", 10]
    net.up(nodes=net[:3])
    time.sleep(7)
    root = [it.supply(data) for it in net[1:3]][0]
    lying = liar(net[3:], 100, "brief", root, 0, "attack" if trigger else "control")
    require(lying.hear() == "ready", "the liar did not start")
    time.sleep(1)
    assert wait_for(net[0], root, 60)


@pytest.mark.bug("C50")
def test_offers_of_a_feigned_drain_keep_no_block_on_disk(network, liar, trigger):
    net, roots = network(4, *by_clock(100, 100), schedule=IN_TURN), []
    lying = beside_a_liar(net, liar, 170)
    net.wait_ready(net[:3])
    time.sleep(2)
    for _ in range(20):
        roots.append(publish(net[1], block(200_000)))
        if trigger:
            lying.tell("offer", 0, roots[-1])
    net.wait_for_slot(net.slot() + 600)
    assert not held(net[:3], roots)


@pytest.mark.bug("C44")
def test_a_header_for_a_far_slot_keeps_no_block_on_disk(network, liar, trigger):
    net = network(4, *by_clock(100, 150), schedule=IN_TURN)
    lying = beside_a_liar(net, liar, 170)
    lying.tell("lists_to", 0)
    net.wait_ready(net[:3])
    time.sleep(2)
    slot, roots = net.slot(), [publish(net[1], block(200_000)) for _ in range(5)]
    for root in roots if trigger else ():
        lying.tell("list", root, 10**12 + 3, 1)
    happens(lambda: lying.tell("unlisted", 0) == "0", 60, pause=0.2)
    require(net[0].chunk(roots[0]), "the victim asked for the liar's list too late")
    time.sleep(1)
    lying.kill()
    net.wait_for_slot(slot + 400)
    for node in net[:2]:
        node.kill()
    net[1].disk.wipe()
    net.start(nodes=net[:2]).wait_ready(net[:3])
    time.sleep(30)
    assert not held(net[:3], roots)


def name(net, slot, proposer, unaware=None):
    """Begins a slot, whose proposer one node may not be told."""
    name_proposer([it for it in net.running if it != unaware], slot, proposer)
    net.advance(slot)


def return_emptied(net):
    """Node 0 comes back with an empty disk, while node 2 is paused."""
    net[0].kill()
    net[0].disk.wipe_host()
    net[2].pause()
    return net[0].start()


def signs_again(node, slot):
    data = block(1000)
    for _ in range(4):
        if (reply := node.offer(slot, data)).error != "catching_up":
            break
    return bool(reply)


@pytest.mark.bug("W17")
def test_a_liars_header_for_the_same_root_makes_no_witness_forget(network, liar, trigger):
    net = network(4, *NAMED, "--slot-ms", 1000)
    lying = beside_a_liar(net, liar, 90)
    lying.tell("slot", 10)
    for slot in range(10):
        name(net, slot, net[3 if slot == 8 else slot % 3])
        time.sleep(0.2)
    net.wait_ready(net[:3])
    time.sleep(3)
    name(net, 10, net[0], unaware=net[1])
    root = net[0].publish(10, b"first" * 1000, wait=None)
    time.sleep(1)
    if trigger:
        lying.tell("header", root, 8, 1)
    require(wait_for(net[1], root, 30), "the block did not come")
    time.sleep(2)
    return_emptied(net).advance(10, net[0])
    assert not signs_again(net[0], 10)


@pytest.mark.bug("W17")
def test_a_flood_of_headers_makes_no_witness_forget(network, liar, trigger):
    net, roots = network(4, "--slot-ms", 6000, "--rounds-per-height", 16), {}
    lying = beside_a_liar(net, liar, 150, "aside", 168, 1, 190 if trigger else 60)
    for height in range(10):
        name(net, 16 * height, net[height % 3])
        time.sleep(0.2)
    net.wait_ready(net[:3])
    time.sleep(3)
    for slot in range(160, 169):
        name(net, slot, net[0], unaware=net[1])
        roots[slot] = net[0].publish(slot, b"first %d" % slot * 100, wait=None)
    time.sleep(8)
    for slot, root in roots.items():
        require(lying.tell(root) == "sent" and wait_for(net[1], root, 30), "a block did not come")
        time.sleep(3 if slot == 160 else 0.5)
    time.sleep(2)
    return_emptied(net)
    for slot in roots:
        net[0].advance(slot, net[0])
    assert not [slot for slot in roots if signs_again(net[0], slot)]


@pytest.mark.bug("W18")
def test_a_liars_old_slot_does_not_outweigh_an_honest_peer_that_is_ahead(network, liar, trigger):
    net = network(4, *told(100, 1000), schedule=IN_TURN)
    walk(net.start(nodes=net[:3]), range(10), pause=0.05)
    walk(net.wait_ready(net[:3]), range(10, 21), pause=0.05)
    require(wait_for(net[1], net[0].publish(20, b"first" * 1000), 30), "the block did not come")
    walk(net, range(21, 151), pause=0.05)
    time.sleep(2)
    net[0].kill()
    net[0].disk.wipe()
    net[2].pause()
    liar(net[3:], 90).tell("slot", 10 if trigger else 150)
    net[0].start().advance(10)

    def is_linked():
        return {it["key"] for it in net[0].status()["peers"]} == {net[1].key, net[3].key}

    happens(is_linked, 30)
    time.sleep(6)
    require(is_linked(), "the links did not come")
    walk(net, range(11, 21), net[:1], pause=0.05)
    assert not net[0].offer(20, b"second" * 1000)


@pytest.mark.bug("X17")
def test_random_signed_messages_stop_no_node_or_turn(network, liar, trigger):
    """$SEED draws other messages, $ALL adds every other kind, and $STEPS goes on for longer."""
    net, seed = network(4, "--slot-ms", 500, schedule=IN_TURN), int(os.environ.get("SEED", 1))
    honest = net.start(nodes=net[:3])[:3]
    if trigger:
        lying = liar(net[3:], 1200, "fuzz", seed, *[] if "ALL" in os.environ else ["words"])

    def answer(call):
        """A slow lister may cost a minute."""
        end = time.monotonic() + 100
        while (reply := call()).status in (None, 429, 503) and time.monotonic() < end:
            time.sleep(0.2)
        return reply

    def assert_working():
        assert all(answer(it.readiness) for it in honest)
        for node in honest:
            root = publish(node, data := block(), "dispersed")
            slot = node.header(root)["slot"]
            for other in honest:
                assert answer(lambda: other.fetch(root, 12_000)).body == data
                assert root.encode() in answer(lambda: other.slot_blocks(slot)).body
            assert answer(lambda: node.header(block(32).hex())).status == 404
        assert net[0].offer_supply(block(1000))

    net.wait_ready(honest)
    for step in range(int(os.environ.get("STEPS", 9))):
        assert_working()
        node, fault = net[step % 3], ["stop", "crash", "wipe"][(step + step // 3 + seed) % 3]
        node.stop() if fault == "stop" else node.kill()
        if fault == "wipe":
            node.disk.wipe()
        node.start()
    assert_working()
    assert drains(net[0], 60)
    require(not trigger or lying.process.poll() is None, "the liar has ended")
    assert_no_honest_ban(honest)
