"""Rounds that the chain has yet to name must cost no block a wait, and no key a turn."""

import time
from pathlib import Path

import pytest

from regressions.signing.twins import begin, either_guard, start_spare, take_over
from rig import block, require

pytestmark = pytest.mark.bug("C177")
ROUNDS = 1000


def chain(network, count, has_rounds):
    """Returns the network, and the distance between the first slots of two heights."""
    flags = ("--rounds-per-height", ROUNDS) if has_rounds else ("--told-slots", "--told-proposers")
    return network(count, *flags), ROUNDS if has_rounds else 1


def written(node):
    lines = Path(f"/proc/{node.process.pid}/io").read_text().splitlines()
    return int(dict(it.split(": ") for it in lines)["wchar"])


def test_a_height_costs_a_voter_few_writes(network, trigger):
    """The control has named proposers and no rounds."""
    net, step = chain(network, 4, trigger)
    begin(net, slot=4 * step, proposer=net[0])
    time.sleep(3)
    before = written(net[1])
    for height in range(5, 10):
        net.advance(height * step, proposer=net[0])
        net[0].publish(height * step, block(1000))
        time.sleep(1)
    assert (written(net[1]) - before) / 5 < 170_000


def test_no_block_waits_for_its_claim(network, trigger):
    """One of five is down, and every fifth height takes three rounds."""
    net, step = chain(network, 5, trigger)
    begin(net, "etcd", keys=range(4), slot=4 * step, proposer=net[0], nodes=net[:4])
    slots = [h * ROUNDS + r for h in range(5, 45) for r in range(1 if h % 5 else 3)]
    waits = []
    for slot in slots if trigger else range(5, 5 + len(slots)):
        proposer = net[(slot // ROUNDS + slot) % 4]
        net.advance(slot, proposer=proposer)
        waits.append(require(proposer.offer(slot, block(1000)), "a slot is refused").seconds)
        time.sleep(0.2)
    print(*(f"{it:.2f}" for it in waits))
    assert sum(it > 0.3 for it in waits) <= 2


@pytest.mark.nightly
@either_guard
def test_a_takeover_costs_two_rounds(network, guard, trigger):
    """The control has named proposers and no rounds."""
    net, step = chain(network, 4, trigger)
    begin(net, guard, slot=4 * step, proposer=net[0])
    spare = start_spare(net[0], 4 * step)
    net.advance(5 * step, proposer=net[1])
    time.sleep(3)
    net[0].kill()
    take_over(spare).wait_ready()
    net.advance(5 * step + 3, proposer=spare)
    assert spare.insist(5 * step + 3, block(), 5)


@pytest.mark.nightly
@pytest.mark.parametrize("run", range(4))
def test_a_key_keeps_its_turns_long_after_a_crash(network, trigger, run):
    """The key has etcd, and gets a new disk. In the control it keeps its disk."""
    net, _ = chain(network, 4, True)
    begin(net, "etcd", slot=4 * ROUNDS, proposer=net[0])
    time.sleep(1)
    net[0].kill()
    if trigger:
        net[0].disk.wipe()
    net[0].start().advance(4 * ROUNDS)
    net.wait_ready()
    lost = []
    for height in range(5, 40):
        proposer = net[1 - height % 2]
        net.advance(height * ROUNDS, proposer=proposer)
        reply = proposer.offer(height * ROUNDS, block(1000), timeout_ms=3000)
        if not reply and height > 7:
            lost.append((height, reply["reason"]))
        time.sleep(1)
    assert not lost, str(lost)
