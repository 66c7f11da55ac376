"""Validator sets that a chain reads from one node, or gives to one that was away."""

import pytest

from regressions.api.clients import go_program, run_go


@pytest.mark.bug("O75")
def test_a_listed_set_is_taken_by_another_node(network, trigger):
    net = network(4, "--told-slots", "--told-proposers").up()
    net.advance(1)
    net[0].give(net.epoch(20, list(net), told_proposers=False))
    listed = net[0].call("/v1/epochs", from_slot=20 if trigger else 0).json[-1]
    assert net[1].call("/v1/epochs", listed)


@pytest.mark.bug("O75")
@pytest.mark.nightly
def test_the_go_client_repeats_a_set_that_has_rates(network, trigger):
    net = network(4, "--told-slots", *(("--mbps", 100) if trigger else ()))
    program = go_program(net, "", """
        sets, err := node.ValidatorSets(ctx, 0)
        if err == nil { err = node.SetValidators(ctx, sets[0]) }
        if err != nil { panic(err) }""")  # fmt: skip
    assert run_go(program, net.up()[0]).wait() == 0


@pytest.mark.bug("O76")
@pytest.mark.parametrize("disk", ["kept", "emptied"])
def test_a_node_that_was_away_takes_every_set_of_the_retained_slots(network, trigger, disk):
    net = network(4, "--told-slots").up()
    net.advance(1)
    net[0].stop()
    if disk == "emptied":
        net[0].disk.wipe()
    sets = [net.epoch(4 * number, list(net)) for number in range(1, 21 if trigger else 16)]
    for epoch in sets:
        net.give(epoch)
        net.advance(epoch["first_slot"])
    net[0].start()
    assert [net[0].call("/v1/epochs", epoch).error for epoch in sets] == [None] * len(sets)
