"""Plays trials side by side, each in a network namespace of its own, and judges their records."""

import argparse
import asyncio
import dataclasses
import json
import os
import random
import resource
import subprocess
import sys
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks import CHECKS, quantile, uploads
from facts import Facts
from forgeries import missed_forgeries
from network import Network
from plays import TRIALS, play
from record import Entry, read


def brief(f: Facts, entry: Entry) -> str:
    bulky = ("certificate", "json", "name", "digest", "written", "message", "chunks")
    shown = {name: value for name, value in entry.items() if name not in bulky}
    shown.update({it: round(entry[it] - f.genesis, 2) for it in ("t", "end") if it in entry})
    return json.dumps(shown)[:400]


def describe(f: Facts) -> None:
    print(f"  faults: {dict(Counter(it['what'] for it in f.of['fault']))}")
    print(f"  publishes: {dict(Counter(it.get('error', it['how']) for it in f.of['publish']))}")
    for load in f.of["load"]:
        link = min(it["mbps"] for it in f.hosts) * 125_000 * (load["end"] - load["t"])
        print(f"  certified: {sum(it['size'] for it in f.ok('publish')) / link:.0%} of the link")
    for state in sorted({it["state"] for it in f.pairs}) + ["all"] * bool(f.pairs):
        times = [it["s"] for it in f.pairs if state in ("all", it["state"])]
        figures = ", ".join(f"{quantile(times, it):.2f}" for it in (0.5, 0.99, 1))
        print(f"  {state}: {len(times)} pairs; p50, p99, max {figures} s")
    if statuses := [it for it in f.ok("status") if it["host"] not in f.away(0, it["t"])]:
        received = [it["json"]["counters"]["transport"]["received_bytes"] for it in statuses]
        published = sum(it["size"] for it in f.confirmed.values())
        print(f"  download: {quantile(received, 0.5) / published:.2f} times the blocks, at p50")
    if shares := [it["share"] for it in uploads(f)]:
        print(f"  upload: {min(shares):.3f} to {max(shares):.3f} of the cap")
    if busy := [it["busy"] for it in f.of["machine"]]:
        late = max(it["late_s"] for it in f.of["machine"])
        print(
            f"  cores: p50 {quantile(busy, 0.5):.0%}, p99 {quantile(busy, 0.99):.0%} busy", end=""
        )
        print(f"; the driver was up to {late:.2f} s late")


def judge(folder: Path, plant: bool) -> bool:
    entries = read(folder / "record.jsonl")
    f = Facts(entries)
    is_good = bool(f.of["finished"]) and not f.of["driver_error"]
    print(f"{folder}: {len(entries)} entries{'' if is_good else '; THE TRIAL DID NOT FINISH'}")
    describe(f)
    counts = {}
    for name, check in CHECKS.items():
        cases = list(check(f))
        broken = [entry for held, entry in cases if not held]
        counts[name] = (len(cases), len(broken))
        if broken:
            is_good = False
            print(f"  BROKEN {name}: {len(broken)} of {len(cases)}")
            print("".join(f"    {brief(f, entry)}\n" for entry in broken[:3]), end="")
    print("  held:", ", ".join(f"{k} {n}" for k, (n, broken) in counts.items() if n and not broken))
    (folder / "counts.json").write_text(json.dumps(counts))
    if plant:
        planted, missed = missed_forgeries(entries, counts)
        print(f"  forgeries: {planted} planted; missed: {missed or 'none'}")
        is_good &= not missed
    return is_good


async def play_one(options: argparse.Namespace, name: str) -> None:
    (options.out / name).mkdir(parents=True)
    net = Network(options.swell, options.out / name, options.seed)
    trial = dataclasses.replace(TRIALS[name], **tomllib.loads("\n".join(options.set)))
    try:
        await play(net, trial, options.seconds, options.faults)
    finally:
        await net.close()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="*", default=list(TRIALS), help=", ".join(TRIALS))
    parser.add_argument("--swell", default=os.environ.get("SWELL", "target/release/swell"))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=float, default=120, help="how long the load lasts")
    parser.add_argument("--jobs", type=int, default=2, help="trials at a time")
    parser.add_argument("--faults", nargs="*", help="series of faults, as in: kill,pause wipe")
    parser.add_argument("--set", nargs="+", default=[], help="fields of a trial, as in streams=0")
    parser.add_argument("--out", type=Path)
    parser.add_argument("--check", type=Path, nargs="+", help="judge these trials' folders again")
    parser.add_argument("--plant", action="store_true", help="show that each check can fail")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    options.out = (options.out or Path(f"runs/audit-{options.seed}")).resolve()
    if options.check:
        return max(int(not judge(folder, options.plant)) for folder in options.check)
    if options.inside:
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        asyncio.run(play_one(options, options.inside))
        os.nice(19)
        return int(not judge(options.out / options.inside, options.plant))

    def launch(name: str) -> int:
        seed = options.seed + list(TRIALS).index(name)
        flags = ["--inside", name, "--seed", str(seed), "--out", str(options.out)]
        command = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
        command += [sys.executable, "-B", *sys.argv, *flags]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        print(done.stdout, flush=True)
        return done.returncode

    print(f"seed {options.seed}", flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        return int(any(list(pool.map(launch, options.trials))))


if __name__ == "__main__":
    sys.exit(main())
