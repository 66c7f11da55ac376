"""A chain that outruns its slots and changes its set every 1.6 s, for longer than a retention."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from rig import require

TESTS = Path(__file__).parents[2]


@pytest.mark.bug("C516")
@pytest.mark.open
@pytest.mark.nightly
@pytest.mark.long
@pytest.mark.seconds(850)
def test_nodes_are_ready_again_on_a_chain_with_frequent_sets(trigger, tmp_path):
    """The control's only faults are clean restarts, one at a time."""
    command = [sys.executable, TESTS / "random/all_roles.py", "--out", tmp_path, "--seed", "3"]
    command += ["--validators", "5", "--epochs", "4", "--slot-ms", "6000", "--pace-ms", "400"]
    command += ["--retained", "0", "--seconds", "800", "--spell", "100"]
    command += ["--at-once", "2"] if trigger else ["--at-once", "1", "--faults", "term"]
    settings = os.environ | {"PYTHONPATH": f"{TESTS}:{TESTS.parent / 'conformance'}"}
    said = subprocess.run(command, env=settings, capture_output=True, text=True, check=False)
    require("P22 ready in a calm" in said.stdout, said.stderr)
    assert "## P22 ready in a calm" not in said.stdout
