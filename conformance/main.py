"""Tests a Swell binary as a black box: runs the trials, and judges their records."""

import argparse
import asyncio
import json
import os
import random
import shutil
import sys
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from string import ascii_lowercase

import chain_promises  # noqa: F401 - it adds to the promises
import history
import node_promises  # noqa: F401 - so does this
import proposer_promises  # noqa: F401 - and this
import stream_promises  # noqa: F401 - and this
import tamper
from network import Network
from promises import PROMISES, delivery_times, p99, uploads
from trials import TRIALS

REPOSITORY = Path(__file__).resolve().parent.parent
# No trial should come near this. It turns a hang into a failure.
TRIAL_LIMIT_S = 280
# These run after the rest, which are load enough for one machine.
SECOND_BATCH = (
    "rounds",
    "signing_in_rounds",
    "old_blocks",
    "followers",
    "rosters",
    "items_at_once",
    "crooked_with_followers",
    "torn_saves",
    "late_followers",
)
# These are there for the checks that depend on timing.
FULL_ONLY = (
    "timed",
    "signing_by_clock",
    "outages",
    "live_damage",
    "last_copy",
    "restarted_proposer",
    "clock_leap",
    "uneven_stake",
    "whale",
    "lagging",
    "partitions",
    "epochs",
    "overload",
    "timed_items",
    "chaos_with_items",
    "timed_followers",
    *SECOND_BATCH,
)


def run_trial(name, options):
    async def run(work):
        net = Network(options.swell, options.out / name, work, f"{options.seed} {name}")
        try:
            await asyncio.wait_for(TRIALS[name](net, options.quick), TRIAL_LIMIT_S)
        finally:
            await net.close()
        net.note("end", load=os.getloadavg()[0])

    with tempfile.TemporaryDirectory(prefix="swell-trial-", ignore_cleanup_errors=True) as work:
        try:
            asyncio.run(run(Path(work)))
        except Exception:  # noqa: BLE001 - what was recorded is still judged
            print(f"The trial {name} did not finish:\n{traceback.format_exc()}", file=sys.stderr)


def judge(directory, names):
    """For each promise: its number of cases, the broken ones, and whether a forgery is caught."""
    entries = history.read(directory)
    h = history.History(directory, entries)
    verdicts = {}
    for name in names:
        cases = list(PROMISES[name](h))
        verdicts[name] = len(cases), [case for held, case in cases if not held]
    summary = (
        f"{len(h.nodes)} nodes, {len(h.slot)} roots, {len(h.all('http'))} requests, "
        f"{len(h.all('down'))} stops, {len(h.all('damage'))} damaged disks, "
        f"load {h.facts['load']:.0f}"
    )
    if "deadline_s" in h.facts and (times := delivery_times(h)):
        ratios = [sent / length for _, length, sent in uploads(h) if length >= 2_000_000]
        summary += f", p99 {p99(times):.2f} s, upload {max(ratios, default=0):.2f} B"
    return verdicts, summary, bool(h.all("end"))


def forge(name, directory):
    return tamper.is_caught(name, directory, history.read(directory))


def report(pool, out, names):
    """Prints the verdicts. Returns whether the suite passed."""
    names = sorted(names, key=lambda name: (name.rstrip(ascii_lowercase).zfill(2), name))
    directories = sorted(path.parent for path in out.glob("*/record.jsonl"))
    results = dict(zip(directories, pool.map(judge, directories, [names] * len(directories))))
    passed = bool(results)
    for directory, (_, summary, finished) in results.items():
        print(f"{directory.name:22} {summary}{'' if finished else ', DID NOT FINISH'}")
        passed &= finished

    forgeries = {}
    for name in names:
        # The shortest record in which the promise held is the quickest to forge.
        usable = [
            d
            for d, (verdicts, _, _) in results.items()
            if verdicts[name][0] > len(verdicts[name][1])
        ]
        if usable:
            shortest = min(usable, key=lambda d: (d / "record.jsonl").stat().st_size)
            forgeries[name] = pool.submit(forge, name, shortest)

    print(f"\n{'':4} {'verdict':13} {'cases':>6} {'forgery':7}")
    failures = []
    for name in names:
        cases = sum(verdicts[name][0] for verdicts, _, _ in results.values())
        broken = [
            {"promise": name, "trial": directory.name, **case}
            for directory, (verdicts, _, _) in results.items()
            for case in verdicts[name][1]
        ]
        forgery = (
            "-" if name not in forgeries else "caught" if forgeries[name].result() else "MISSED"
        )
        verdict = f"BROKEN {len(broken)}" if broken else "held" if cases else "not exercised"
        print(f"{name:4} {verdict:13} {cases:6} {forgery:7} {PROMISES[name].__doc__}")
        for case in broken[:2]:
            print(f"      {json.dumps(case)[:400]}")
        failures += broken
        passed &= not broken and forgery != "MISSED"
    (out / "broken.jsonl").write_text("".join(json.dumps(case) + "\n" for case in failures))
    return passed


def main():
    parser = argparse.ArgumentParser(prog="conformance/run", description=__doc__)
    parser.add_argument("trials", nargs="*", metavar="TRIAL", help=f"of: {', '.join(TRIALS)}")
    parser.add_argument("--swell", type=Path, default=REPOSITORY / "target/release/swell")
    parser.add_argument(
        "--quick",
        action="store_true",
        help="shorter trials, and only the checks that a slow machine cannot break",
    )
    parser.add_argument(
        "--seed",
        type=int,
        default=random.randrange(10**6),
        help="draws the sizes and faults; keys and bytes are always fresh",
    )
    parser.add_argument("--check", type=Path, metavar="DIR", help="judge an earlier run again")
    options = parser.parse_args()
    if unknown := set(options.trials) - set(TRIALS):
        parser.error(f"no such trial: {', '.join(unknown)}")
    if not options.check and not options.swell.is_file():
        parser.error(f"{options.swell} is not there; run `cargo build --release`, or give --swell")
    fresh = REPOSITORY / "runs" / f"conformance-{int(time.time())}-{os.getpid()}"
    options.out = options.check or fresh
    names = [name for name, check in PROMISES.items() if not (options.quick and check.timing)]

    with ProcessPoolExecutor(len(TRIALS)) as pool:
        if not options.check:
            print(f"Seed {options.seed}. Recording in {options.out}", flush=True)
            chosen = options.trials or [t for t in TRIALS if not (options.quick and t in FULL_ONLY)]
            # Each timed trial has the machine to itself. The others are each other's load.
            timed = [t for t in chosen if t.startswith("timed")]
            second = [t for t in chosen if t in SECOND_BATCH]
            first = [t for t in chosen if t not in timed + second]
            for batch in (*([t] for t in timed), first, second):
                list(pool.map(run_trial, batch, [options] * len(batch)))
        passed = report(pool, options.out, names)
    if passed and options.quick and not options.check:
        shutil.rmtree(options.out)
    print("\nThe suite passed." if passed else f"\nThe suite FAILED. See {options.out}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
