"""Compares Swell with commonware, libtorrent and gossipsub on the same kernel links. Needs root."""

import argparse
import asyncio
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import check_links
from harness import HERE, SWELL, measure

# The scenario that gives the links and the block size, and the share of packets lost.
LINKS = {
    "brief": ("brief", 0.0),
    "brief-loss": ("brief", 0.05),
    "full-blocks": ("full-blocks", 0.0),
    "full-blocks-loss": ("full-blocks", 0.05),
}
OURS = ["swell", "swell-ahead"]
PEERS = list(tomllib.loads((HERE / "settings.toml").read_text()))
SYSTEMS = OURS + PEERS
# Slow to measure, and not the best peer, so they run only when named.
EXTRAS = ["libtorrent-primed", "gossipsub-whole"]
# With all of full-blocks' 64 hosts, coding and the kernel's network stack saturate 32 cores.
HOSTS = {"brief": 100, "full-blocks": 32}
RECORDED = HERE / "results.json"
FIGURES = [
    "nodes",
    "blocks",
    "p50_s",
    "p99_s",
    "max_s",
    "undelivered",
    "download_mean",
    "proposer_upload_max",
]
HEADINGS = ["hosts", "blocks", "p50 s", "p99 s", "max s", "undelivered", "download", "proposer up"]
HEADINGS += ["peak CPU", "line's p99 lateness, ms: in all, and after its turn"]


def substitute(pattern, replacement, text):
    text, found = re.subn(pattern, replacement, text, count=1, flags=re.MULTILINE)
    if not found:
        sys.exit(f"the scenario has no line like {pattern}; update {__file__}")
    return text


def scenario_args(links, args, directory, ahead=False, regions="world"):
    """A standard scenario, with the world's delays and perhaps with loss."""
    name, loss = LINKS[links]
    text = (HERE.parents[1] / f"scenarios/{name}.toml").read_text()
    text = substitute(r"^regions = .*", f'regions = "{regions}"\nloss = {{ rate = {loss} }}', text)
    if ahead:
        text += "\n[blocks.items]\nahead = true\n"
    hosts = args.hosts or HOSTS[name]
    text = substitute(r"^\[validators\]\ncount = .*", f"[validators]\ncount = {hosts}", text)
    (path := directory / f"{links}.toml").write_text(text)
    options = ["blocks", "seed", "stretch"]
    return [str(path), *(f"--{option}={getattr(args, option)}" for option in options)]


def settings_for(system, links):
    """The settings of the system that this one is like, then its own, then those for the links."""
    table = tomllib.loads((HERE / "settings.toml").read_text())[system]
    inherited = settings_for(table.pop("like"), links) if "like" in table else {}
    common = {name: value for name, value in table.items() if name not in LINKS}
    return inherited | common | table.get(LINKS[links][0], {}) | table.get(links, {})


def measure_swell(scenario, directory):
    command = [SWELL, "testnet", *scenario, "--links", "kernel", "--json"]
    # It exits non-zero if it breaks a promise, such as its deadline. That is a result too.
    done = subprocess.run([*command, "--out", directory / "run"], stdout=subprocess.PIPE, text=True)
    try:
        summary = json.loads(done.stdout.splitlines()[-1])
    except (IndexError, ValueError):
        raise RuntimeError("swell testnet gave no summary; see its message above") from None
    row = {name: summary[name] for name in [*FIGURES, "floor_s", "host_cpu_max", "delay_line"]}
    promises = summary["promises"].items()
    return row | {"broken": [promise for promise, status in promises if status == "broken"]}


def measure_row(system, links, args):
    with tempfile.TemporaryDirectory() as directory:
        scenario = scenario_args(links, args, Path(directory), ahead=system == "swell-ahead")
        if system in OURS:
            return measure_swell(scenario, Path(directory))
        settings = settings_for(system, links)
        return asyncio.run(measure(scenario, settings, args.give_up))


def cells(row):
    def cell(figure):
        if figure is None:
            return "never"
        return f"{figure:.2f}" if isinstance(figure, float) else str(figure)

    return [*(cell(row[name]) for name in FIGURES), cpu_cell(row), delay_cell(row)]


def cpu_cell(row):
    return f"{row['host_cpu_max']:.0%}"


def delay_cell(row):
    line = row["delay_line"]
    behind = f", FELL BEHIND, dropped {line['dropped']}" if line["fell_behind"] else ""
    return f"{line['late_p99_ms']:.1f}, {line['after_turn_p99_ms']:.1f}{behind}"


def print_row(*columns):
    print("| " + " | ".join(columns) + " |", flush=True)


def print_headings(*headings):
    print_row(*headings)
    print("|" + "---|" * len(headings))


def print_table(results):
    print_headings("links", "system", *HEADINGS, "Swell's p99 / this", "with sending ahead")
    notes, runs = [], set()
    for links in LINKS:
        rows = results.get(links, {})
        for system in filter(rows.__contains__, SYSTEMS):
            row = rows[system]
            ours = [system in PEERS and rows.get(name, {}).get("p99_s") for name in OURS]
            ratios = [f"{s / row['p99_s']:.2f}" if s and row["p99_s"] else "" for s in ours]
            print_row(links, system, *cells(row), *ratios)
            runs.add(row["run"])
            if row.get("broken"):
                notes.append(f"On {links}, {system} broke {', '.join(row['broken'])}.")
            if row["delay_line"]["fell_behind"]:
                notes.append(f"On {links}, the delay line fell behind under {system}.")
    print()
    for note in [*notes, *(f"Run: {run}." for run in sorted(runs))]:
        print(f"- {note}")


def load_results():
    return json.loads(RECORDED.read_text()) if RECORDED.exists() else {}


def compare(args):
    """Measures the chosen rows. With --record, they replace the same rows of results.json."""
    results, failures = load_results() if args.record else {}, []
    describe = ["git", "-C", HERE, "describe", "--always", "--dirty", "--exclude=*"]
    commit = subprocess.run(describe, capture_output=True, text=True).stdout.strip()
    run = f"{commit or 'no commit'}, seed {args.seed}, {os.cpu_count()} cores, "
    run += f"stretched {args.stretch:g} times, " * (args.stretch != 1)
    run += time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime())
    for links, system in itertools.product(args.links, args.systems):
        print(f"Measuring {system} on {links}.", file=sys.stderr)
        rows = results.setdefault(links, {})
        try:
            row = measure_row(system, links, args)
            rows[system] = json.loads(json.dumps(row), parse_float=lambda x: round(float(x), 3))
            rows[system]["run"] = run
        except (RuntimeError, OSError) as error:
            failures.append(f"{system} on {links} failed: {error!r}")
            rows.pop(system, None)
        if args.record:
            RECORDED.write_text(json.dumps(results, indent=1, sort_keys=True) + "\n")
    print_table(results)
    sys.exit("\n".join(failures) or None)


def attempt(scenario, settings, give_up_s):
    try:
        return cells(asyncio.run(measure(scenario, settings, give_up_s)))
    except (RuntimeError, OSError) as error:
        return [f"failed: {error!r}"]


def tune(args):
    """Measures variations on one peer's settings."""

    def parse(variation):
        return tomllib.loads(f"settings = {{ {variation} }}")["settings"]

    base = settings_for(args.system, args.links) | parse(args.base)
    print_headings("variation", *HEADINGS)
    # Each has a process of its own, or one that is starting would hold up another's clock.
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(args.jobs) as pool:
        scenario = scenario_args(args.links, args, Path(directory))
        varied = [base | parse(variation) for variation in args.variations]
        attempts = [pool.submit(attempt, scenario, each, args.give_up) for each in varied]
        for variation, made in zip(args.variations, attempts, strict=True):
            print_row(variation or "(base)", *made.result())


def check(args):
    """Measures the links themselves, with delay and without, under bare UDP and TCP."""
    cases = [(load, regions) for load in check_links.LOADS for regions in ["none", "world"]]
    with tempfile.TemporaryDirectory() as directory:
        for load, regions in cases:
            scenario = scenario_args(args.links, args, Path(directory), regions=regions)
            row = asyncio.run(check_links.measure(scenario, *check_links.LOADS[load]))
            if (load, regions) == cases[0]:
                print_headings("load", "delay", *row)
            print_row(load, regions, *row.values())


def main():
    parser = argparse.ArgumentParser(prog="bench/peers/run", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(name, action, blocks):
        sub = commands.add_parser(name, help=action.__doc__, description=action.__doc__)
        sub.set_defaults(action=action)
        sub.add_argument("--blocks", type=int, default=blocks, help="default %(default)s")
        sub.add_argument("--hosts", type=int, help=f"default: {HOSTS}")
        sub.add_argument("--seed", type=int, default=1, help="settles links and proposers")
        sub.add_argument("--stretch", type=float, default=1, help="run so many times slower")
        sub.add_argument("--give-up", type=float, default=40, metavar="S", help="on a peer's block")
        return sub

    sub = command("compare", compare, blocks=4)
    sub.add_argument("--links", nargs="+", choices=LINKS, default=list(LINKS))
    usual = [system for system in SYSTEMS if system not in EXTRAS]
    sub.add_argument("--systems", nargs="+", choices=SYSTEMS, default=usual)
    sub.add_argument("--record", action="store_true", help=f"keep the rows in {RECORDED.name}")
    sub = command("tune", tune, blocks=2)
    sub.add_argument("system", choices=PEERS)
    sub.add_argument("links", choices=LINKS)
    sub.add_argument("variations", nargs="+", help="such as 'piece_bytes=32768, neighbours=8'")
    sub.add_argument("--base", default="", help="settings that all the variations share")
    sub.add_argument("--jobs", type=int, default=1, help="how many run at once")
    sub = command("check-links", check, blocks=1)
    sub.add_argument("links", choices=LINKS, nargs="?", default="full-blocks")
    sub = commands.add_parser("table", help="Prints the recorded figures.")
    sub.set_defaults(action=lambda _: print_table(load_results()))

    args = parser.parse_args(sys.argv[1:] or ["compare"])
    args.action(args)


if __name__ == "__main__":
    main()
