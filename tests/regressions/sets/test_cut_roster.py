"""A roster that is cut short after a node's own entry."""

import pytest

from rig import block, happens


def typed(table):
    """A roster with no end marks, in parts: all before the validators, and then each of those."""

    def lines(fields):
        kept = {name: it for name, it in fields.items() if type(it) in (int, str)}
        return "".join(f"{name} = {value!r}\n" for name, value in kept.items())

    (epoch,) = table["epoch"]
    entries = [f"[[epoch.validators]]\n{lines(it)}" for it in epoch["validators"]]
    return [f"{lines(table)}[[epoch]]\n{lines(epoch)}", *entries]


@pytest.mark.bug("W252")
def test_u6_a_typed_roster_that_is_cut_makes_no_node_sign_in_anothers_turn(network, trigger):
    """Node 0 has an empty disk, and its roster ends after its own entry. In the control that is
    whole."""
    net = network(4, "--slot-ms", 200, bls=False)
    parts, own = typed(net.roster.read()), net[0].home / "own-roster.toml"
    net.roster.path.write_text("".join(parts))
    own.write_text("".join(parts[:2] if trigger else parts))
    net[0].configure(roster=str(own))
    net.up(nodes=net[1:])
    if not net[0].try_start():
        return
    signed = []
    for slot in range(net.slot() + 1, net.slot() + 50):
        net.wait_for_slot(slot)
        if net.proposer(slot) is not net[0] and net[0].offer(slot, block(100)):
            signed.append(slot)
    assert not signed


@pytest.mark.bug("W252")
def test_a_sole_validator_with_a_typed_roster_signs_once_nobody_has_dialled(network):
    net = network(1, "--told-slots", bls=False)
    net.roster.path.write_text("".join(typed(net.roster.read())))
    net.start().advance(1)
    node = net[0]
    assert node.readiness()["reason"] == "roster_may_be_cut"
    assert happens(node.is_ready, 15)
    assert node.offer(1, block())
