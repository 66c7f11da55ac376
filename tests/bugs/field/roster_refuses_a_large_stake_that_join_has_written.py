"""A stake is any number below 2^64, and ten coins of 18 decimals are 10^19. `swell join` writes an
entry with that stake. `swell roster new` and `swell roster change --add` must take what `join`
wrote, as the release before did.

Control: 9 * 10^18, which is below 2^63."""

import subprocess
import tempfile

from field import SWELL, conclude


def trial(has_trigger):
    stake = 10**19 if has_trigger else 9 * 10**18
    with tempfile.TemporaryDirectory() as folder:

        def swell(*words):
            return subprocess.run(
                [SWELL, *map(str, words)], cwd=folder, capture_output=True, text=True
            )

        assert swell("join", "--out", "a", "--address", "a.example.org:7400").returncode == 0
        assert swell("roster", "new", "old.toml", "a/entry.toml").returncode == 0
        if swell(
            "join", "--out", "b", "--address", "b.example.org:7400", "--stake", stake
        ).returncode:
            print("join refuses the stake")
            return True
        runs = [
            swell("roster", "new", "new.toml", "a/entry.toml", "b/entry.toml"),
            swell("roster", "change", "old.toml", "--add", "b/entry.toml"),
        ]
        for run in runs:
            print(*run.args[1:3], "exits with", run.returncode, run.stderr.strip())
        return not any(run.returncode for run in runs) and all(
            f"stake = {stake}" in open(f"{folder}/{name}.toml").read() for name in ("old", "new")
        )


conclude(trial)
