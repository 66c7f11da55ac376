"""Compares Swell with gossipsub and libtorrent on the same kernel links. Needs root."""

import argparse
import asyncio
import json
import re
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from harness import HERE, SWELL, measure

# The scenario that gives the links and the block size, and the share of packets lost.
LINKS = {
    "brief": ("brief", 0.0),
    "brief-loss": ("brief", 0.05),
    "full-blocks": ("full-blocks", 0.0),
    "full-blocks-loss": ("full-blocks", 0.05),
}
SYSTEMS = ["swell", "libtorrent-primed", "libtorrent", "gossipsub-pieces", "gossipsub-whole"]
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


def substitute(pattern, replacement, text):
    text, found = re.subn(pattern, replacement, text, count=1, flags=re.MULTILINE)
    if not found:
        sys.exit(f"the scenario has no line like {pattern}; update {__file__}")
    return text


def scenario_args(links, args, directory):
    """A standard scenario with loss added, and without its delays, which the kernel cannot give."""
    name, loss = LINKS[links]
    text = (HERE.parents[1] / f"scenarios/{name}.toml").read_text()
    text = substitute(r"^regions = .*", f'regions = "none"\nloss = {{ rate = {loss} }}', text)
    if args.hosts:
        text = substitute(
            r"^\[validators\]\ncount = .*", f"[validators]\ncount = {args.hosts}", text
        )
    (path := directory / f"{links}.toml").write_text(text)
    return [str(path), "--blocks", str(args.blocks), "--seed", str(args.seed)]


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
        sys.exit("swell testnet gave no summary; see its message above")
    return {name: summary[name] for name in [*FIGURES, "violations", "host_saturated"]}


def cells(row):
    def cell(figure):
        if figure is None:
            return "never"
        return f"{figure:.2f}" if isinstance(figure, float) else str(figure)

    return [cell(row[name]) for name in FIGURES]


def cpu_cell(row):
    if "host_cpu_mean" in row:
        return f"{row['host_cpu_mean']:.0%}"
    return "saturated" if row["host_saturated"] else "not saturated"


def print_row(*columns):
    print("| " + " | ".join(columns) + " |", flush=True)


def print_headings(*headings):
    print_row(*headings)
    print("|" + "---|" * len(headings))


def print_table(results):
    print_headings("links", "system", *HEADINGS, "machine's CPU", "Swell's p99 / this")
    for links in LINKS:
        rows = results.get(links, {})
        ours = rows.get("swell", {}).get("p99_s")
        for system in filter(rows.__contains__, SYSTEMS):
            row = rows[system]
            comparable = system != "swell" and ours and row["p99_s"]
            ratio = f"{ours / row['p99_s']:.2f}" if comparable else ""
            print_row(links, system, *cells(row), cpu_cell(row), ratio)
    print()
    for links in LINKS:
        if broken := results.get(links, {}).get("swell", {}).get("violations"):
            print(f"- On {links}, Swell's checker counted {broken} violations (lateness is one).")


def load_results():
    return json.loads(RECORDED.read_text()) if RECORDED.exists() else {}


def compare(args):
    """Measures the chosen rows, and prints them with the recorded figures of the others."""
    results = load_results()
    describe = ["git", "-C", HERE, "rev-parse", "--short", "HEAD"]
    commit = subprocess.run(describe, capture_output=True, text=True).stdout.strip()
    for links in args.links:
        for system in args.systems:
            print(f"Measuring {system} on {links}.", file=sys.stderr)
            with tempfile.TemporaryDirectory() as directory:
                scenario = scenario_args(links, args, Path(directory))
                if system == "swell":
                    row = measure_swell(scenario, Path(directory))
                else:
                    settings = settings_for(system, links)
                    row = asyncio.run(measure(scenario, settings, args.give_up))
            row = {name: round(x, 3) if isinstance(x, float) else x for name, x in row.items()}
            results = load_results() if args.record else results
            results.setdefault(links, {})[system] = row | {"seed": args.seed, "commit": commit}
            if args.record:
                RECORDED.write_text(json.dumps(results, indent=1, sort_keys=True) + "\n")
    print_table(results)


def tune(args):
    """Measures variations on one peer's settings."""

    def parse(variation):
        return tomllib.loads(f"settings = {{ {variation} }}")["settings"]

    async def attempt(variation, scenario, turn):
        settings = settings_for(args.system, args.links) | parse(args.base) | parse(variation)
        async with turn:
            try:
                row = await measure(scenario, settings, args.give_up)
            except (RuntimeError, OSError) as error:
                print_row(variation, f"failed: {error!r}")
                return
        print_row(variation or "(base)", *cells(row), cpu_cell(row))

    async def attempt_all(scenario):
        turn = asyncio.Semaphore(args.jobs)
        await asyncio.gather(*(attempt(each, scenario, turn) for each in args.variations))

    print_headings("variation", *HEADINGS, "machine's CPU")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(attempt_all(scenario_args(args.links, args, Path(directory))))


def main():
    parser = argparse.ArgumentParser(prog="bench/peers/run", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(name, action, blocks):
        sub = commands.add_parser(name, help=action.__doc__, description=action.__doc__)
        sub.set_defaults(action=action)
        sub.add_argument("--blocks", type=int, default=blocks, help="default %(default)s")
        sub.add_argument("--hosts", type=int, help="default: the scenario's")
        sub.add_argument("--seed", type=int, default=1, help="settles links and proposers")
        sub.add_argument("--give-up", type=float, default=90, metavar="S", help="on a peer's block")
        return sub

    sub = command("compare", compare, blocks=4)
    sub.add_argument("--links", nargs="+", choices=LINKS, default=list(LINKS))
    sub.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    sub.add_argument("--record", action="store_true", help=f"keep the rows in {RECORDED.name}")
    sub = command("tune", tune, blocks=2)
    sub.add_argument("system", choices=SYSTEMS[1:])
    sub.add_argument("links", choices=LINKS)
    sub.add_argument("variations", nargs="+", help="such as 'piece_bytes=32768, neighbours=8'")
    sub.add_argument("--base", default="", help="settings that all the variations share")
    sub.add_argument("--jobs", type=int, default=1, help="how many run at once")
    sub = commands.add_parser("table", help="Prints the recorded figures.")
    sub.set_defaults(action=lambda _: print_table(load_results()))

    args = parser.parse_args(sys.argv[1:] or ["compare"])
    args.action(args)


if __name__ == "__main__":
    main()
