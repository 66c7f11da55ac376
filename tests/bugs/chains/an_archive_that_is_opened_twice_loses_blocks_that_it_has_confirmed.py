"""`Archive::keep` returns once the block is synced. archives.rs opens one folder twice in one
process, which nothing forbids.

It is built with the example chain's dependencies, so it takes minutes unless that chain has been
built."""

import os
import shutil
import subprocess
import sys
import tempfile

from chains import HERE, TARGET, conclude


def trial(has_trigger):
    project = f"{TARGET}/clients/archives"
    os.makedirs(project, exist_ok=True)
    shutil.copy("examples/chain/Cargo.lock", project)
    manifest = (
        open("examples/chain/Cargo.toml")
        .read()
        .replace('members = ["../../adapters/simplex"]', "")
        .replace("../..", os.getcwd())
    )
    with open(f"{project}/Cargo.toml", "w") as file:
        file.write(f'{manifest}\n[[bin]]\nname = "archives"\npath = "{HERE}/archives.rs"\n')
    subprocess.run(
        [
            "cargo",
            "build",
            "-q",
            "--release",
            "--offline",
            "--manifest-path",
            f"{project}/Cargo.toml",
            "--target-dir",
            TARGET,
        ],
        check=True,
    )
    with tempfile.TemporaryDirectory() as folder:
        said = subprocess.run(
            [f"{TARGET}/release/archives", folder, *sys.argv[1:]],
            stdout=subprocess.PIPE,
            text=True,
            check=True,
            timeout=150,
        ).stdout
    print("confirmed blocks that are gone:", said.strip())
    return said.startswith("0 of")


conclude(trial)
