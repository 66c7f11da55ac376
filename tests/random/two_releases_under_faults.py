"""The faults of test_faults_under_load.py, while keys leave the last release.

SEEDS=0-3 tests/run -n 2 -rP tests/random/two_releases_under_faults.py
"""

import random

import pytest

from rig import builds
from rig.node import Node

from .test_faults_under_load import FIRST_SEED, LAST_SEED, set_up, strike_and_audit


@pytest.mark.under_load
@pytest.mark.seconds(240)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_a_rolling_upgrade_under_faults(network, release, seed, monkeypatch):
    """A node that has been upgraded stays so."""
    draw, spawn, upgraded = random.Random(seed), Node.spawn, set()

    def spawn_either(node, *flags, build=None):
        if draw.random() < 0.4:
            upgraded.add(node.key)
        spawn(node, *flags, build=builds.swell() if node.key in upgraded else release)

    monkeypatch.setattr(Node, "spawn", spawn_either)
    strike_and_audit(*set_up(network, seed), seed)
