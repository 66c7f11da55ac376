#!/usr/bin/env python3
"""Simulates the shipped scenarios, each with its own seed, and says which do not do what they should.

    scripts/scenarios.py target/release/swell                    # all that .ci/run takes
    scripts/scenarios.py target/release/swell few faults/kill    # some folders or files of scenarios/
    scripts/scenarios.py target/release/swell --all attacks      # the costly attacks too

A scenario must break no check. One that shows a known issue begins with a line such as

    # Expected to break: P2a, P2c

and must break exactly those. So mending the issue fails this run, until that line and the issue's entry in docs/known-issues.md are gone.
A line `# Run with: --exact` gives the simulator more flags. Networks of 1,000 validators or more are left out.
So is a scenario with a line `# Costly: why`, but for --all.
"""
import argparse, json, os, pathlib, re, subprocess, sys, tempfile, time, tomllib
from concurrent.futures import ThreadPoolExecutor

ROOT = pathlib.Path(__file__).resolve().parent.parent
SCENARIOS = ROOT / "scenarios"
FOLDERS = ["faults", "few", "items", "streams", "followers", "links", "attacks", "custody", "known-issues"]
MAX_VALIDATORS = 999
# An attack or a stream that moves more megabytes than this takes many minutes of a core.
MAX_ATTACK_MB = 4000


def size(path):
    """Its validators, and the megabytes that all nodes receive."""
    scenario = tomllib.loads(path.read_text())
    validators, blocks = scenario["validators"], scenario.get("blocks", {})
    count = validators.get("count") or len(validators["list"])
    nodes = count + sum(group["count"] for group in scenario.get("followers", []))
    return count, nodes * max(blocks.get("count", 0), len(blocks.get("list", [])), 1) * blocks.get("size_mb", 2)


def chosen(names, everything):
    for name in names:
        if not (SCENARIOS / name).is_dir():
            yield SCENARIOS / f"{name}.toml"
            continue
        for path in (SCENARIOS / name).glob("*.toml"):
            count, megabytes = size(path)
            is_costly = count > MAX_VALIDATORS or (name in ("attacks", "streams") and megabytes > MAX_ATTACK_MB and not everything)
            is_costly = is_costly or (noted(path, "Costly") and not everything)
            if not is_costly or noted(path, "Expected to break"):
                yield path


def noted(path, label):
    line = re.search(rf"^# {label}: (.+)$", path.read_text(), re.MULTILINE)
    return line[1].replace(",", " ").split() if line else []


def problem(path, status, output):
    """What is wrong with a run, if anything."""
    summaries = [line for line in output.splitlines() if line.startswith('{"scenario"')]
    if status not in (0, 1) or not summaries:
        return f"the simulator ended with {status}"
    broken = sorted(check for check, state in json.loads(summaries[-1])["promises"].items() if state == "broken")
    expected = sorted(noted(path, "Expected to break"))
    if broken != expected or bool(status) != bool(expected):
        return f"it broke {', '.join(broken) or 'nothing'}, and was expected to break {', '.join(expected) or 'nothing'}"
    if path.parent.name == "known-issues" and not expected:
        return "it does not say what it is expected to break"


def run(program, path):
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="swell-") as out:
        command = [program, "sim", path, "--json", "--out", f"{out}/run", *noted(path, "Run with")]
        # The longest runs would otherwise end long after all the others.
        threads = "8" if size(path)[1] >= MAX_ATTACK_MB else "2"
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                              env=dict(os.environ, RAYON_NUM_THREADS=threads))
    wrong = problem(path, done.returncode, done.stdout)
    word = "FAILED" if wrong else "known" if noted(path, "Expected to break") else "ok"
    text = f"{word:6} {path.relative_to(SCENARIOS)} ({time.monotonic() - began:.0f} s)"
    if wrong:
        lines = [line for line in done.stdout.splitlines() if not line.startswith('{"scenario"')]
        text += f": {wrong}\n" + "\n".join("    " + line for line in lines[-40:])
    print(text, flush=True)
    return not wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("names", nargs="*")
    parser.add_argument("--all", action="store_true")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    args = parser.parse_intermixed_args()
    names = args.names or [name for name in FOLDERS if (SCENARIOS / name).is_dir()]
    paths = sorted(chosen(names, args.all), key=lambda path: (-size(path)[1], path))
    with ThreadPoolExecutor(args.jobs) as pool:
        results = list(pool.map(lambda path: run(args.program, path), paths))
    print(f"scenarios: {results.count(True)} passed, {results.count(False)} failed")
    return not all(results)


if __name__ == "__main__":
    sys.exit(main())
