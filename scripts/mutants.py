#!/usr/bin/env python3
"""Measures how many faults the protocol's own tests catch, on a random sample of mutants.

It needs cargo-mutants (`cargo install --locked cargo-mutants`), and no network once `cargo fetch`
has run. The same seed and source give the same sample everywhere, so machines can share the work.
A mutant that makes a test hang counts as caught. One that does not compile is not counted.
"""

import argparse
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# A mutant that allocates without end must fail its test, and not take the machine with it.
RUNNER = "--config=target.'cfg(all())'.runner=['prlimit','--as=4000000000']"
TEST_ENVIRONMENT = {
    "CARGO_NET_OFFLINE": "true",
    "PROPTEST_DISABLE_FAILURE_PERSISTENCE": "1",
    "PROPTEST_MAX_SHRINK_ITERS": "0",
    "PROPTEST_RNG_SEED": "1",
    "RAYON_NUM_THREADS": "1",
    "RUST_BACKTRACE": "0",
    "RUST_TEST_THREADS": "2",
}


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--package", default="swell-live", help="or swell-custody, swell-signing, ...")
    parser.add_argument("--sample", type=int, default=60, help="mutants in all shards together")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--shard", default="0/1", help="K/N: the K-th of N parts, counted from 0")
    parser.add_argument("--jobs", type=int, default=2, help="mutants at a time; each takes a core")
    parser.add_argument("--only", default="", help="a pattern for the mutant's file or function")
    parser.add_argument("--exclude", default="^$", help="a pattern for the mutants to leave out")
    parser.add_argument("--output", type=Path, default=ROOT / "target/mutants-report")
    return parser.parse_args()


def run(args, scratch):
    # A copy leaves out the other workspaces' builds, and lets you go on editing.
    tree = scratch / "tree"
    shutil.copytree(ROOT / "crates", tree / "crates")
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / name, tree)
    command = ["cargo", "mutants", "--dir", tree, "--package", args.package, "--colors=never"]
    environment = os.environ | TEST_ENVIRONMENT | {"TMPDIR": str(scratch)}
    environment.pop("CARGO_TARGET_DIR", None)

    listed = subprocess.check_output([*command, "--list"], env=environment, text=True).splitlines()
    names = sorted(n for n in listed if re.search(args.only, n) and not re.search(args.exclude, n))
    random.Random(args.seed).shuffle(names)
    shard, shards = map(int, args.shard.split("/"))
    chosen = names[: args.sample][shard::shards]
    if not chosen:
        sys.exit("no mutant was chosen; check --only, --exclude and --shard")
    print(f"trying {len(chosen)} of {len(names)} mutants", flush=True)

    command += ["--re=^" + re.escape(name) + "$" for name in chosen]
    command += ["--profile=mutants", "--cargo-arg=--tests", f"--cargo-arg={RUNNER}"]
    command += [f"--jobs={args.jobs}", f"--jobserver-tasks={args.jobs}", f"--output={args.output}"]
    # 2 and 3 mean that mutants were missed or timed out.
    if subprocess.run(command, env=environment).returncode not in (0, 2, 3):
        sys.exit("cargo-mutants failed; do the tests pass without mutants?")
    return set(chosen)


def main():
    args = arguments()
    args.output.mkdir(parents=True, exist_ok=True)
    (ROOT / "target").mkdir(exist_ok=True)
    # Below the root, so that a `.cargo/config.toml` that names vendored sources still applies.
    with tempfile.TemporaryDirectory(prefix="mutants-", dir=ROOT / "target") as scratch:
        chosen = run(args, Path(scratch))
    caught, timeouts, missed, unviable = (
        sum(n in chosen for n in (args.output / f"mutants.out/{kind}.txt").read_text().splitlines())
        for kind in ["caught", "timeout", "missed", "unviable"]
    )
    viable = caught + timeouts + missed
    print(f"caught={caught} timeout={timeouts} missed={missed} unviable={unviable}")
    print(f"{caught + timeouts} of {viable} viable: {(caught + timeouts) / max(viable, 1):.0%}")


if __name__ == "__main__":
    main()
