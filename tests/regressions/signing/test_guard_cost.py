"""What a healthy guard adds to a publish. With `-n 0 -s` it prints the figures."""

import itertools
import statistics

import pytest

from rig import block
from rig.etcd import Etcd


@pytest.mark.nightly
@pytest.mark.quiet
@pytest.mark.parametrize(("size", "rounds"), [(1000, 100), (1_000_000, 60), (16_000_000, 20)])
def test_a_healthy_guard_adds_at_most_five_milliseconds(network, size, rounds):
    """Three validators of one network take turns, so that the machine's load strikes all alike."""
    net = network(4, "--told-slots", schedule=[0, 1, 2])
    Etcd(net).guard(net[0])
    net[2].configure(guard_dir="/dev/null/nowhere")
    net.start().advance(0)
    net.wait_ready()
    times = {"etcd": [], "two files": [], "one file": []}
    for slot, name in zip(range(3, 3 + 3 * rounds), itertools.cycle(times)):
        net.advance(slot)
        proposer, data = net[slot % 3], block(size)
        reply = proposer.insist(slot, data, 20)
        times[name].append(1000 * reply.seconds)
        assert all(node.get(reply.root, 20_000) == data for node in net)
    medians = {name: statistics.median(taken) for name, taken in times.items()}
    for name, taken in times.items():
        slow = statistics.quantiles(taken, n=10)[-1]
        print(f"{size} bytes, {name}: median {medians[name]:.2f} ms, p90 {slow:.2f} ms")
    assert medians["etcd"] - min(medians.values()) <= 5
