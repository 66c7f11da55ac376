"""Networks in which nothing is wrong."""

import time

import pytest

from rig import background, block, require
from rig.delay import delay_links


@pytest.mark.parametrize("stakes", [[1], [7, 1, 1, 1]])
def test_a_validator_that_needs_no_certificate_raises_no_alert(
    network, prometheus, trigger, stakes
):
    stakes = stakes if trigger else [1] * 4
    net = network(len(stakes), "--slot-ms", 500, stakes=stakes, schedule=[0]).up()
    firing, end = prometheus(net), time.monotonic() + 20
    while time.monotonic() < end:
        require(net[0].offer(net.next_turn(net[0]), block()), "it does not publish")
    assert not firing()


def run_told(net, slots):
    """Publishes empty blocks, and returns their roots."""
    roots = []
    for slot in slots:
        net.advance(slot)
        if reply := net.proposer(slot).offer(slot, b"", wait="dispersed"):
            roots.append(reply.root)
        time.sleep(0.3)
    return roots


@pytest.mark.parametrize("disk", ["restored", "emptied"])
def test_a_refilled_node_does_not_count_its_old_blocks_as_published(
    network, prometheus, trigger, disk
):
    net = network(4, "--told-slots", "--slot-ms", 500, schedule=[0, 1, 2, 3]).start()
    net.advance(1)
    node, firing = net.wait_ready()[0], prometheus(net)
    node.stop()
    backup = node.disk.back_up()
    node.start()
    run_told(net, range(2, 30))
    node.stop()
    if trigger:
        node.disk.restore(backup) if disk == "restored" else node.disk.wipe()
    node.start()
    time.sleep(4)  # The chain tells the next slot a little later.
    run_told(net, range(30, 50))
    print([node.metric(f'swell_blocks_total{{event="{it}"}}') for it in ("published", "dispersed")])
    assert not firing()


@pytest.mark.parametrize("role", ["joiner", "leaver"])
def test_a_get_at_a_node_outside_the_set_is_no_late_delivery(network, prometheus, trigger, role):
    """Such a node hears each header, and fetches a block only when it is asked."""
    net = network(4, "--slot-ms", 500, schedule=[0]).up()
    node = net.add_validator() if role == "joiner" else net[3]
    first, members = (10**6, [*net, node]) if role == "joiner" else (net.slot() + 4, net[:3])
    net.roster.add(net.epoch(first, members, schedule=[0]))
    for it in net:
        it.reload()
    if role == "joiner":
        node.start()
    firing, roots, end = prometheus(net), [], time.monotonic() + 40
    while time.monotonic() < end:
        roots.append(net[0].publish(net.next_turn(net[0]), block()))
        if len(roots) > 6:
            reply = (node if trigger else net[1]).fetch(roots[-7])
            require(reply.seconds < 1, "the get is slow")
    assert not firing()


@pytest.mark.long
@pytest.mark.parametrize("run", [1, 2])
def test_blocks_on_their_way_raise_no_alert(network, prometheus, trigger, run):
    """A certificate takes longer than a slot, so one block is always on its way. Real minutes."""
    net = network(4, "--slot-ms", 200, schedule=[0])
    if trigger:
        delay_links(net, 0.12)
    net.up()
    firing, offers = prometheus(net, is_hastened=False), []
    time.sleep(25)
    end = time.monotonic() + 110
    while time.monotonic() < end:
        offers.append(background(net[0].offer, net.next_turn(net[0]), block(), wait="dispersed"))
    alerts = firing()
    require(all(it.result() for it in offers), "a block has no certificate")
    assert not alerts
