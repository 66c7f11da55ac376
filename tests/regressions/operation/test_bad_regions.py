"""An entry comes from another operator, so nothing in it may change the rest of the roster."""

import tomllib

import pytest

from rig.sandbox import run


@pytest.mark.bug("O79")
def test_a_change_leaves_earlier_epochs_alone_whatever_their_regions(sandbox, swell, trigger):
    home, roster = sandbox.folder / "validator", sandbox.folder / "roster.toml"
    region = "europe\n[[epoch]]\nwest" if trigger else "europe\nwest"
    run(swell, "join", "--out", home, "--address", "127.0.0.1:7400", "--region", region)
    run(swell, "roster", "new", roster, home / "entry.toml")
    before = tomllib.loads(roster.read_text())["epoch"][0]
    run(swell, "roster", "change", roster, "--in", "1h")
    assert tomllib.loads(roster.read_text())["epoch"][0] == before
