#!/usr/bin/env python3
"""Compares builds or tunings of `swell sim` on the same seeds.

    scripts/paired.py -s scenarios/scaled.toml scenarios/scaled-storm.toml -n 12 \\
        'old=../old/target/release/swell' \\
        'new=target/release/swell' \\
        'eager=target/release/swell --tune fetcher.grace_ms=0'

A variant is NAME=BINARY [FLAGS], and is compared with the first. Among the flags, `@FILE` reads more
flags from a file, and `--scenarios DIR` uses the files of the same names in DIR. Runs are cached by
the contents of the binary and the scenario, so adding seeds or variants repeats nothing.

Times are simulated milliseconds. In a mean, a time over --cap counts as --cap, and so does "never".

    p50, p99     over a run's (validator, block) pairs; the mean over the seeds
    diff         the mean difference from the first variant on the same seeds, with its 95% interval.
                 `*` marks an interval without zero; one in 20 gets it by chance
    need         how many seeds show a true difference of --effect in p99, four times in five
    worst block  the longest that any block of any run took, with no cap. A block's time is its own p99
    late         blocks for which over 1% of the validators missed the deadline
    lost         blocks that some validator never got

The exit status is 1 if a run crashed or timed no block.
"""

import argparse
import collections
import concurrent.futures
import csv
import hashlib
import json
import math
import os
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def percentile(values, percent):
    """By nearest rank, as in a run's summary."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def t95(degrees):
    """Student's two-sided 95% quantile, to within 0.01."""
    small = {1: 12.71, 2: 4.30, 3: 3.18, 4: 2.78, 5: 2.57}
    return small.get(degrees) or 1.96 + 2.37 / degrees + 3.2 / degrees**2


@dataclass
class Difference:
    mean: float
    deviation: float
    seeds: int

    @classmethod
    def of(cls, base, other):
        """Of two maps from a seed to a figure, on the seeds in both. None if those are under two."""
        gaps = [other[seed] - base[seed] for seed in other if seed in base]
        if len(gaps) < 2:
            return None
        return cls(statistics.mean(gaps), statistics.stdev(gaps), len(gaps))

    def half_interval(self):
        return t95(self.seeds - 1) * self.deviation / math.sqrt(self.seeds)

    def seeds_needed(self, effect):
        # 2.8 deviations give a power of 80% at the 5% level. Two more seeds allow for Student's t.
        return math.ceil((2.8 * self.deviation / effect) ** 2) + 2

    def __str__(self):
        half = self.half_interval()
        return f"{self.mean:+.0f} ± {half:.0f}{'*' if abs(self.mean) > half else ' '}"


def blocks_of(pairs_csv):
    """The figures of each timed block, from the lines of a run's pairs.csv."""
    pairs = collections.defaultdict(list)
    for row in csv.DictReader(pairs_csv):
        pairs[int(row["block"])].append((float(row["latency_s"]), float(row["deadline_s"])))
    return [
        {
            "index": index,
            "p99_s": percentile([latency for latency, _ in times], 99),
            "late": percentile([latency > deadline for latency, deadline in times], 99),
            "lost": any(math.isinf(latency) for latency, _ in times),
        }
        for index, times in sorted(pairs.items())
    ]


class Variant:
    def __init__(self, text, scratch):
        self.name, _, command = text.partition("=")
        binary, *words = shlex.split(command) or sys.exit(f"write {text} as NAME=BINARY")
        program = Path(shutil.which(binary) or sys.exit(f"cannot run {binary}"))
        # A copy runs, so that you can rebuild meanwhile.
        self.binary = shutil.copy(program, tempfile.mkdtemp(dir=scratch))
        self.digest = hashlib.sha256(Path(self.binary).read_bytes()).hexdigest()
        self.flags, self.folder = [], None
        for word in words:
            self.flags += shlex.split(Path(word[1:]).read_text(), True) if word[0] == "@" else [word]
        if "--scenarios" in self.flags:
            at = self.flags.index("--scenarios")
            self.folder = Path(self.flags[at + 1])
            del self.flags[at : at + 2]

    def run(self, scenario, seed, args):
        """A run's summary and blocks, or why it has none. None if it may not run."""
        if self.folder:
            scenario = self.folder / scenario.name
        flags = ["--json", "--diagnose", "--seed", str(seed), *self.flags]
        flags += ["--blocks", str(args.blocks)] if args.blocks else []
        key = hashlib.sha256(repr((self.digest, scenario.read_text(), flags)).encode()).hexdigest()
        cached = args.cache / f"{scenario.stem}-{seed}-{key[:16]}.json"
        if cached.exists():
            return json.loads(cached.read_text())
        if args.cached_only:
            return None
        with tempfile.TemporaryDirectory(dir=args.cache) as out:
            command = [self.binary, "sim", scenario, "--out", out, *flags]
            environment = os.environ | {"RAYON_NUM_THREADS": "1"}
            done = subprocess.run(command, env=environment, capture_output=True, text=True)
            if not done.stdout.rstrip().endswith("}"):
                print(f"{self.name} crashed: {scenario}, seed {seed}", file=sys.stderr)
                print(done.stderr[-400:], file=sys.stderr)
                return {"failure": "crashed"}
            blocks = blocks_of(Path(out, "pairs.csv").read_text().splitlines())
            if not blocks:
                return {"failure": "timed no block"}
            run = {"summary": json.loads(done.stdout.splitlines()[-1]), "blocks": blocks}
            cached.with_suffix(".txt").write_text(done.stderr + done.stdout)
            # Renamed, so that several comparisons can share a cache.
            Path(out, "run.json").write_text(json.dumps(run))
            Path(out, "run.json").rename(cached)
        return run


class Results:
    """One variant's runs of one scenario, by seed."""

    def __init__(self, runs, cap_s):
        self.cap_s = cap_s
        self.failures = {seed: run["failure"] for seed, run in runs.items() if "failure" in run}
        self.runs = {seed: run for seed, run in runs.items() if "failure" not in run}
        self.blocks = [(seed, block) for seed, run in self.runs.items() for block in run["blocks"]]

    def capped_ms(self, seconds):
        # The summary's JSON has null for "never".
        return 1000 * (self.cap_s if seconds is None else min(seconds, self.cap_s))

    def ms(self, figure):
        return {seed: self.capped_ms(run["summary"][figure]) for seed, run in self.runs.items()}

    def block_ms(self, index):
        return {seed: self.capped_ms(b["p99_s"]) for seed, b in self.blocks if b["index"] == index}

    def count(self, kind):
        return sum(block[kind] for _, block in self.blocks)

    def worst_block(self):
        seed, block = max(self.blocks, key=lambda entry: entry[1]["p99_s"])
        took = "never" if math.isinf(block["p99_s"]) else f"{1000 * block['p99_s']:.0f}"
        return f"{took} (seed {seed}, block {block['index']})"

    def troubles(self):
        """Each trouble, with the seeds that had it."""
        seeds = collections.defaultdict(list)
        for seed, failure in self.failures.items():
            seeds[failure].append(seed)
        for seed, run in self.runs.items():
            if any(block["lost"] for block in run["blocks"]):
                seeds["lost a block"].append(seed)
            for promise, status in run["summary"]["promises"].items():
                if status == "broken":
                    seeds[f"broke {promise}"].append(seed)
        return seeds


def compared(base, mine):
    """The mean of a figure, and its difference from the first variant's."""
    difference = Difference.of(base, mine) if base is not None else None
    return f"{statistics.mean(mine.values()):.0f}", difference


def table(rows):
    widths = [max(len(str(cell)) for cell in column) for column in zip(*rows)]
    for name, *cells in rows:
        cells = (str(cell).rjust(width) for cell, width in zip(cells, widths[1:]))
        print("  " + "  ".join([name.ljust(widths[0]), *cells]))


def report(title, results, effect_ms, by_block):
    base = next(iter(results.values()))
    timed = {name: mine for name, mine in results.items() if mine.runs}
    print(f"\n{title}")
    rows = [["", "seeds", "p50", "diff", "p99", "diff", "need", "worst block", "blocks", "late", "lost"]]
    for name, mine in timed.items():
        (p50, p50_gap), (p99, p99_gap) = (
            compared(None if mine is base else base.ms(figure), mine.ms(figure))
            for figure in ["p50_s", "p99_s"]
        )
        need = p99_gap.seeds_needed(effect_ms) if p99_gap else ""
        counts = len(mine.blocks), mine.count("late"), mine.count("lost")
        times = p50, p50_gap or "", p99, p99_gap or ""
        rows.append([name, len(mine.runs), *times, need, mine.worst_block(), *counts])
    table(rows)
    for name, mine in results.items():
        for trouble, seeds in mine.troubles().items():
            shown = ", ".join(map(str, seeds[:8])) + (", ..." if len(seeds) > 8 else "")
            print(f"  {name} {trouble} in {len(seeds)}: seed {shown}")
    if by_block:
        rows = [["block", *(label for name in timed for label in (name, "diff"))]]
        for index in sorted({block["index"] for mine in timed.values() for _, block in mine.blocks}):
            rows.append([str(index)])
            for mine in timed.values():
                first, times = None if mine is base else base.block_ms(index), mine.block_ms(index)
                mean, gap = compared(first, times) if times else ("-", None)
                rows[-1] += [mean, gap or ""]
        print()
        table(rows)


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("variants", nargs="+", metavar="NAME=BINARY")
    parser.add_argument("-s", "--scenarios", nargs="+", type=Path, required=True)
    parser.add_argument("-n", "--seeds", type=int, default=12, help="default 12")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("-b", "--blocks", type=int, default=3, help="default 3; 0 keeps the scenario's")
    parser.add_argument("-j", "--jobs", type=int, default=os.cpu_count(), help="runs at a time")
    parser.add_argument("--by-block", action="store_true", help="also the mean time of each block")
    parser.add_argument("--cap", type=float, default=6.0, help="seconds; default 6")
    parser.add_argument("--effect", type=float, default=30.0, help="milliseconds; default 30")
    parser.add_argument("--cache", type=Path, default=ROOT / "runs/paired")
    parser.add_argument("--cached-only", action="store_true", help="report on what has run so far")
    return parser.parse_args()


def compare(variants, args):
    """Prints a table for each scenario, and returns whether every run gave figures."""
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    pool = concurrent.futures.ThreadPoolExecutor(args.jobs)
    sound = True
    try:
        jobs = {
            (scenario, variant.name, seed): pool.submit(variant.run, scenario, seed, args)
            for scenario in args.scenarios
            for seed in seeds
            for variant in variants
        }
        for scenario in args.scenarios:
            results = {}
            for variant in variants:
                runs = {seed: jobs[scenario, variant.name, seed].result() for seed in seeds}
                results[variant.name] = Results({s: run for s, run in runs.items() if run}, args.cap)
                sound &= not results[variant.name].failures
            report(f"{scenario.stem}: simulated ms", results, args.effect, args.by_block)
            sys.stdout.flush()
    finally:
        pool.shutdown(cancel_futures=True)
    return sound


def main():
    args = arguments()
    args.cache.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=args.cache) as scratch:
        variants = [Variant(text, scratch) for text in args.variants]
        if len({variant.name for variant in variants}) < len(variants):
            sys.exit("give each variant a name of its own")
        sys.exit(0 if compare(variants, args) else 1)


if __name__ == "__main__":
    main()
