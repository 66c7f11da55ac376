"""Chains that name their proposers, and slots that only some of the nodes have entered."""

import time

import pytest

from regressions.answers.asking import ending
from regressions.chains import ROUNDS, denials, name_proposer
from regressions.steps import crowd, on_hosts, ready, start_together, walk
from rig import background, block, in_parallel, require
from rig.plugin import SLACK_S

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(60)]
NAMED = ("--slot-ms", 1000, "--told-slots", "--told-proposers")
TEN_ROUNDS = ("--rounds-per-height", 10)
SKIPPED = 6


def certify(net, slot, proposer, nodes=None):
    """Tells a slot and its proposer to the running nodes, or to these. Returns the block's root."""
    net.advance(slot, nodes, proposer)
    return proposer.publish(slot, block(100_000))


def play(net, slots, entered_by, wait=None):
    """The first running node publishes in a slot a second. Only some nodes enter `SKIPPED`."""
    roots = {}
    for slot in slots:
        proposer = net.running[0]
        net.advance(slot, entered_by if slot == SKIPPED else None, proposer)
        ready(*net.running)
        roots[slot] = proposer.publish(slot, block(2000), wait=wait)
        time.sleep(1)
    return roots


def ends_in_time(node):
    """A node that cannot judge the slot's header says *missing* after 12 s."""
    reply = node.read_stream(SKIPPED, timeout_ms=20_000)
    return reply["verdict"] == "missing" and reply.seconds < 12 + SLACK_S


def with_follower(net, upstreams):
    for node in upstreams:
        node.flags += ["--other-followers", 1]
    follower = net.add_follower(upstreams)
    net.start(nodes=net.nodes)
    return follower


@pytest.mark.bug("C98")
def test_a_follower_ends_a_round_that_only_its_proposer_entered(network, trigger):
    net = crowd(network, 4, *NAMED)
    follower = with_follower(net, [net[1]])
    play(net, range(1, SKIPPED), None, "dispersed")
    play(net, [SKIPPED], net[:1]) if trigger else net[0].advance(SKIPPED, net[0])
    play(net, range(SKIPPED + 1, 40), None, "dispersed")
    ends = in_parallel(ends_in_time, [*net[1:], follower])
    require(ends[0], "the upstream has no verdict either")
    assert ends[-1]


@pytest.mark.bug("C115")
@pytest.mark.parametrize("is_one_down", [False, True], ids=["all_skip", "it_alone_skips"])
def test_a_follower_of_all_validators_ends_a_round_that_it_skipped(network, trigger, is_one_down):
    net, wait = crowd(network, 4, *NAMED), "dispersed" if is_one_down else None
    follower = with_follower(net, net[:] if trigger else net[1:3])
    play(net, [1, 2], None, wait)
    if is_one_down:
        net[3].kill()
    play(net, range(3, 20), net[:3] if is_one_down else net[:1], wait)
    ends = in_parallel(lambda it: ending(it, SKIPPED, 30_000), net.running)
    require(ends[1] != "timeout", "the upstream has no verdict either")
    assert ends[net.running.index(follower)] != "timeout"


@pytest.mark.bug("C99")
def test_with_one_of_four_down_a_round_that_only_its_proposer_entered_ends(network, trigger):
    net = crowd(network, 4, *NAMED).start()
    play(net, [1], None)
    if trigger:
        net[3].kill()
    play(net, range(2, 30), net[:1])
    assert all(in_parallel(ends_in_time, net[1:3]))


@pytest.mark.bug("C115")
@pytest.mark.parametrize(("count", "dead", "dead_from"), [(7, [5, 6], 2), (4, [0], SKIPPED + 1)])
def test_a_round_that_two_entered_ends_beside_dead_ones(network, trigger, count, dead, dead_from):
    net = crowd(network, count, *NAMED).start()
    play(net, range(1, dead_from), net[:2])
    for number in dead if trigger else ():
        net[number].kill()
    play(net, range(dead_from, 10), net[:2])
    if count == 4:
        net[2].restart()
    play(net, range(10, 26), None)
    assert ending(net[2], SKIPPED, 25_000) != "timeout"


@pytest.mark.bug("W149")
def test_a_reader_that_names_the_proposer_abandons_no_block_that_may_yet_come(network, trigger):
    net = crowd(network, 4, *NAMED).start()
    root = play(net, range(1, 13), net[:1])[SKIPPED]
    named = net[0].key if trigger else None
    ends = in_parallel(lambda it: it.read_stream(SKIPPED, timeout_ms=8000, proposer=named), net)
    name_proposer(net, SKIPPED, net[0])
    require(net[0].certificate(root, timeout_ms=15_000))
    assert "abandoned" not in [it["verdict"] for it in ends]


@pytest.mark.bug("C130")
def test_two_restarts_withhold_no_header_of_bytes_that_were_proposed_again(network, trigger):
    net, data = crowd(network, 7, *NAMED, *ROUNDS).start(), block(1000)

    def decide(heights, data=None):
        for height in heights:
            time.sleep(0.7)
            net.advance(height * 1000, proposer=net[0])
            root = net.wait_ready()[0].publish(height * 1000, data or block(1000))
        return root

    def gives_both(node):
        return node.header(root) and node.certificate(root, timeout_ms=12_000)

    decide(range(1, 4))
    root = decide([4], data)
    net.advance(4001, net[:2], net[1])
    net[1].publish(4001, data, wait=None)
    decide(range(5, 14))
    require(gives_both(net[2]))
    for node in net[5:] if trigger else ():
        node.restart().advance(13_000, net[0])
        node.wait_ready()
    decide(range(14, 50))
    assert all(replies := in_parallel(gives_both, net[2:])), replies


@pytest.mark.bug("W126")
def test_signers_with_old_or_new_disks_rule_out_no_certified_header(network, trigger):
    net = crowd(network, 7, *NAMED).start()
    net.advance(1, proposer=net[0])
    net.wait_ready()[0].publish(1, block(2000))
    time.sleep(3)
    net[2].stop()
    backup = net[2].disk.back_up()
    net[2].start()
    net.advance(2, proposer=net[0])
    for node in net.wait_ready()[4:]:
        node.kill()
    net.advance(3, proposer=net[0])
    root = net[0].publish(3, block(2000))
    for node in net[2:4]:
        node.kill()
        if trigger:
            node.disk.wipe_host()
    if trigger:
        net[2].disk.restore(backup)
    start_together(net[2:])
    for slot in range(4, 14):
        net.advance(slot, proposer=net[0])
        time.sleep(1)
    assert not any(said := in_parallel(lambda it: denials(it, 3, root), net.wait_ready())), said


@pytest.mark.bug("W112")
def test_a_validator_that_skips_a_round_does_not_deny_its_certificate(network, trigger):
    net = on_hosts(network, 20, *TEN_ROUNDS).up()
    certify(net, 10, net[0])
    time.sleep(3)
    root = certify(net, 11, net[1], net[:-1] if trigger else None)
    net.advance(12, proposer=net[2])
    time.sleep(1)
    assert net[-1].certificate(root).status != 404


@pytest.mark.bug("W122")
def test_validators_that_skip_a_round_do_not_deny_its_block_once_signers_die(network, trigger):
    net = on_hosts(network, 7, *TEN_ROUNDS).up()
    certify(net, 10, net[0])
    time.sleep(2)
    root = certify(net, 11, net[0], net[:4] if trigger else None)
    time.sleep(0.1)
    in_parallel(lambda it: it.kill(), net[:2])
    walk(net, range(20, 80, 10), pause=0.2)
    require(not denials(net[2], 11, root), "a signer denies the block")
    assert not any(said := in_parallel(lambda it: denials(it, 11, root), net[4:])), said


@pytest.mark.bug("W116")
def test_a_follower_abandons_no_round_that_its_upstream_skipped(network, trigger):
    net = on_hosts(network, 20, "--slot-ms", 1500, *TEN_ROUNDS).up()
    follower = net.add_follower(net[-1:]).start()
    certify(net, 10, net[0])
    follower.wait_ready()
    time.sleep(3)
    net.advance(11, [*net[:-1], follower] if trigger else None, net[1])
    reader = background(ending, follower, 11, 30_000)
    net[1].publish(11, block(100_000))
    for slot in range(20, 70, 10):
        certify(net, slot, net[2])
        time.sleep(1)
    assert reader.result() != "abandoned"


@pytest.mark.bug("W111")
def test_a_followers_follower_denies_no_named_block_that_it_missed(network, trigger):
    net = on_hosts(network, 4, "--slot-ms", 1000, *TEN_ROUNDS).up()
    sentry = net.add_follower(net[2:])
    sentry.flags = ["--other-followers", 4]
    followers = [sentry, net.add_follower([sentry])]
    net.start(nodes=followers).advance(10, proposer=net[0])
    net.wait_ready(followers)[0].publish(10, block(100_000))
    for node in followers + net[3:] * trigger:
        node.kill()
    root = certify(net, 20, net[1])
    walk(net, range(30, 200, 10), pause=0.2)
    net.start(nodes=followers).advance(190, followers)
    net.wait_ready(followers)
    time.sleep(5)
    require(not denials(net[2], 20, root) + denials(sentry, 20, root), "an upstream denies it")
    assert not denials(followers[1], 20, root)


def before_a_joiner(network, *flags):
    """Four validators that have been given the set of slot 100, which adds node 4."""
    net = on_hosts(network, 5, *flags, *TEN_ROUNDS, stakes=[1, 1, 1, 1, 0])
    five = net.roster["epoch"][0] | {"first_slot": 100, "validators": net.entries(net[:])}
    net.up(nodes=net[:4]).give(five)
    return net, five


@pytest.mark.bug("W108")
def test_a_joiner_knows_the_named_blocks_of_the_set_before(network, trigger):
    (net, five), roots = before_a_joiner(network, "--slot-ms", 1000), {}
    for slot in range(10, 100, 10):
        roots[slot] = certify(net, slot, net[0])
        time.sleep(0.3)
    net[4].start().give(five)
    for slot in () if trigger else roots:
        net[4].advance(slot, net[0])
    net.advance(100, proposer=net[0])
    net.wait_ready()
    time.sleep(5)
    assert not denials(net[4], 90, roots[90])
    for slot in range(110, 300, 10):
        certify(net, slot, net[0])
        time.sleep(1)
    require(not denials(net[1], 10, roots[10]), "an old validator denies the block")
    assert net[4].certificate(roots[10])


@pytest.mark.bug("W108")
def test_a_joiners_follower_denies_no_named_block_of_the_set_before(network, trigger):
    net, five = before_a_joiner(network)
    root = certify(net, 10, net[0])
    walk(net, range(20, 100, 10), pause=0.3)
    follower = net.add_follower([net[4 if trigger else 1]])
    for node in (net[4], follower):
        node.start().give(five)
    net.advance(100, proposer=net[0])
    net.wait_ready(net.nodes)
    time.sleep(4)
    assert not denials(follower, 10, root)
