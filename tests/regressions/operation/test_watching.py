"""What `doctor`, /readyz, the metrics and the alerts tell an operator."""

import re
import sys
import time
from pathlib import Path

import pytest

from regressions.operation.test_moves import relocate
from regressions.steps import change_roster
from rig import block, happens, require, until

PROJECT = Path(__file__).parents[3]
TOLD = ("--told-slots", "--schedule", 0)


def told_network(network, *flags, **options):
    net = network(4, *TOLD, *flags, **options).start()
    net.advance(1)
    return net.wait_ready()


def count(node, event):
    return node.metric(f'swell_blocks_total{{event="{event}"}}')


def reason_of(node):
    return (node.readiness().json or {}).get("reason")


def standing_by(net, of):
    spare = net.add_spare(of).start()
    net.advance(1)
    until(lambda: spare.status()["standby"], 20, "the spare does not stand by")
    return spare


@pytest.mark.bug("O54")
@pytest.mark.seconds(15)
def test_doctor_does_not_have_a_follower_with_no_chain_delete_a_set(network, trigger):
    net = network(4, "--slot-ms", 200)
    follower = net.add_follower(net[1:4])
    first_roster = follower.home / "first-roster.toml"
    first_roster.write_text(net.roster.path.read_text())
    follower.configure(trust_upstreams=True, roster=str(first_roster))
    net.up(nodes=net.nodes)
    if trigger:
        first = net.slot() + 20
        change_roster(net, "--at-slot", first, reloaded=net[:4])
        until(lambda: follower.status()["epoch"] == first, 20, "the follower lacks the set")
    said = follower.wait_ready().swell("doctor").stdout
    print(said)
    assert ".epoch from its data directory" not in said


@pytest.mark.bug("O55")
@pytest.mark.seconds(10)
def test_a_block_is_counted_as_dispersed_once(network, trigger):
    """SwellOwnBlockNotDispersed subtracts this count, so each extra one hides a failure."""
    net = told_network(network)
    data = block(3000)
    net[0].publish(1, data)
    if trigger:
        net[0].publish(1, data)
    for node in net[1:4]:
        node.pause()
    net[0].advance(2)
    reply = net[0].offer(2, block(3000), wait="dispersed", timeout_ms=1000)
    require(reply.error == "not_dispersed", f"the second block has the answer {reply}")
    published, dispersed = count(net[0], "published"), count(net[0], "dispersed")
    for node in net[1:4]:
        node.resume()
    assert (published, dispersed) == (2, 1)


@pytest.mark.bug("O56")
@pytest.mark.nightly
@pytest.mark.seconds(25)
def test_the_slowest_blocks_are_in_delivery_seconds(network, trigger):
    net = network(4, "--slot-ms", 500, "--schedule", 0, hosts=True).up()
    net[3].host.cap(100, 2 if trigger else 100)
    root = net[0].publish(net.next_turn(net[0]), block(1_500_000), wait=None)
    until(lambda: count(net[3], "available") == 1, 30, "the block does not come")
    print(net[3].swell("explain", root).stdout[:400])
    assert net[3].metric("swell_delivery_seconds_count") == 1


@pytest.mark.bug("O51")
@pytest.mark.seconds(10)
def test_a_healthy_spare_does_not_raise_no_blocks(network, trigger):
    rules = (PROJECT / "deploy" / "alerts.yml").read_text()
    rule = re.search(r"alert: SwellNoBlocks\n(.*?)labels:", rules, re.S)[1]
    require('event="announced"' in rule, "the rule has changed")
    net = told_network(network)
    watched = standing_by(net, net[1]) if trigger else net[1]
    time.sleep(3)
    before = count(watched, "announced")
    for slot in range(2, 8):
        net.advance(slot)
        net[0].publish(slot, block(3000))
    assert "swell_standby" in rule or happens(lambda: count(watched, "announced") > before, 3)


@pytest.mark.bug("O57")
@pytest.mark.nightly
@pytest.mark.seconds(30)
def test_a_spare_that_needs_its_promotion_says_so_while_it_refills(network, trigger):
    net = told_network(network, hosts=True)
    spare = standing_by(net, net[1])
    spare.host.cap(100, 20)
    for slot in range(2, 12 if trigger else 2):
        net.advance(slot)
        net[0].publish(slot, block(4_000_000))
    net[1].kill()
    until(lambda: not spare.status()["standby"], 20, "the spare still stands by")
    reasons = set()

    def says_so():
        reasons.add(spare.readiness()["reason"])
        return "awaits_promotion" in reasons

    assert happens(says_so, 8), reasons


@pytest.mark.bug("O53")
@pytest.mark.seconds(25)
def test_the_manuals_restart_ends_well_beside_a_spare(network, trigger):
    """The two commands of "Stop, restart and upgrade", with a shorter wait."""
    net = told_network(network)
    if trigger:
        standing_by(net, net[1])
        time.sleep(2)
    net[1].stop()
    time.sleep(0.3)
    net[1].start()
    net.advance(2)
    done = net[1].swell("status", "--wait-ready", 15)
    assert done.returncode == 0, done.stdout


@pytest.mark.bug("O58")
@pytest.mark.seconds(20)
def test_the_python_client_keeps_the_cause_of_a_lost_turn(network, trigger):
    sys.path.insert(0, str(PROJECT / "clients" / "python"))
    from swell_client import Refused, Swell

    net = network(4, "--slot-ms", 1000, "--schedule", 0, hosts=True).up()
    node = net[0]
    node.kill()
    relocate(node)
    node.start("--api-socket", socket := node.home / "api.sock")
    until(lambda: reason_of(node) == "key_is_held", 10, "the node does not wait for its key")
    options = {} if trigger else {"patience_s": 0}
    with Swell(f"unix:{socket}", node.home / "token", **options) as client:
        with pytest.raises(Refused) as refusal:
            client.publish(net.next_turn(node), block(3000))
    require(node.readiness()["reason"] == "key_is_held", "the wait has ended")
    assert refusal.value.reason == "key_is_held", (refusal.value.error, refusal.value.message)


@pytest.mark.bug("C196")
@pytest.mark.nightly
@pytest.mark.seconds(40)
def test_a_spare_that_lacks_an_epoch_does_not_stop_its_key_without_warning(network, trigger):
    net = network(4, "--slot-ms", 300).up()
    active, spare = net[1], net.add_spare(net[1])
    own_copy = spare.home / "own-roster.toml"
    own_copy.write_text(net.roster.path.read_text())
    spare.configure(roster=str(own_copy))
    spare.start()
    until(lambda: spare.status()["standby"], 20, "the spare does not stand by")
    first = net.slot() + 15
    change_roster(net, "--at-slot", first, reloaded=net[:4])
    if not trigger:
        own_copy.write_text(net.roster.path.read_text())
        spare.reload()
    net.wait_for_slot(first + 10)
    said = spare.swell("doctor").stdout + active.swell("doctor").stdout
    has_warned = re.search(r"^(WARN|FAIL) +roster", said, re.M)
    has_warned = has_warned or spare.metric("swell_roster_differing_stake_ratio") > 0
    active.restart()
    goes_on = happens(lambda: active.is_ready() or spare.is_ready(), 25)
    assert has_warned or goes_on, (active.readiness(), spare.readiness())
