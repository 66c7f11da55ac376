"""A client repeats a publish, to go on waiting for its certificate, across a replaced disk."""

import pytest

from rig import block, in_parallel, until


@pytest.mark.parametrize(("count", "last"), [(2, 61), (4, 501)])
@pytest.mark.parametrize(
    "turns", [("--schedule", "0,1"), ("--told-proposers",)], ids=["listed", "told"]
)
@pytest.mark.bug("W259")
@pytest.mark.nightly
def test_an_own_block_is_not_refused_while_lists_are_read(network, trigger, turns, count, last):
    """No client repeats `wrong_time` or `out_of_turn`."""
    net = network(count, "--told-slots", "--slot-ms", 400, *turns).up()
    node, blocks = net[0], {slot: block(2000) for slot in range(1, last + 1)}
    for slot, data in blocks.items():
        net.advance(slot, proposer=net[slot % 2])
        net[slot % 2].publish(slot, data)
    node.kill()
    if trigger:
        node.disk.wipe()
    node.start().advance(last, net[1])
    errors = set()

    def is_taken(slot):
        errors.add((reply := node.offer(slot, blocks[slot])).error)
        return reply

    def repeat(slot):
        until(lambda: is_taken(slot), 35, "the block is never taken again")

    in_parallel(repeat, range(last - 59, last, 6))
    assert errors <= {None, "catching_up"}
