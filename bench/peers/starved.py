"""Finds the highest load that each system carries when all its hosts share a few cores. Needs root.

The hosts get the first of this process's cores, and the harness and the delay line the others.
The links are so fast that only the CPU limits. Each run is appended to the results as it ends.
"""

import argparse
import asyncio
import json
import math
import sys
import tomllib
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path

from cores import Cores
from harness import HERE
from sustained import Series, series_of
from sustained_results import LABELS, PEERS, is_carried
from sustained_run import Case, Json, Network, measure_peer, measure_swell

VARIANTS = tomllib.loads((HERE / "starved.toml").read_text())
SLOWEST_MBPS = 1000
# The search tries rates in these steps, each the fourth root of two. It stays within these limits.
STEP = 2**0.25
LIMITS_MB_S = 0.25, 40


@dataclass(frozen=True)
class StarvedCase(Case):
    """A short run. The search needs to know only whether blocks came within the deadline."""

    @property
    def warm_up_s(self) -> float:
        return 8

    @property
    def give_up_s(self) -> float:
        return 4


def series(system: str) -> Iterator[Series]:
    if system == "swell":
        yield next(series_of(system, 0))
        return
    sustained = {it.variant: it.settings for it in series_of(system, 0)}
    for variant, own in VARIANTS[system].items():
        settings = sustained[own["like"]] | {it: own[it] for it in own.keys() - {"like", "label"}}
        yield Series(system, variant, PEERS[system]["workload"], 0, settings)


def measure(it: Series, case: Case, cores: Cores) -> Json:
    if it.system == "swell":
        return measure_swell(case, cores)
    settings = dict(it.settings)
    if times_load := settings.pop("pace_by_load", None):
        settings["pace"] = times_load * case.load_percent / 100
    return asyncio.run(measure_peer(case, settings, cores))


def search(carries: Callable[[float], bool], first_mb_s: float) -> None:
    """Tries rates until one that is carried is a step below one that is not."""
    least, most = (round(math.log(limit, STEP)) for limit in LIMITS_MB_S)
    carried, failed = -math.inf, math.inf
    step, stride = round(math.log(first_mb_s, STEP)), 1
    while failed - carried > 1 and carried < most and failed > least:
        step = min(max(step, least), most)
        if carries(round(STEP**step, 2)):
            carried, step = step, step + stride
        else:
            failed, step = step, step - stride
        stride *= 2
        if math.isfinite(failed - carried):
            step = int(carried + failed) // 2


def highest(rows: list[Json]) -> Json | None:
    return max(filter(is_carried, rows), key=lambda row: row["mb_s"], default=None)


def mark(row: Json) -> str:
    return "*" if row["delay_line"]["fell_behind"] else ""


def table(rows: list[Json]) -> Iterator[str]:
    """A line for each system and setting, with each seed's highest load in the best variant."""
    yield "| hosts | cores | blocks | system | MB/s carried, by seed | CPU there, ms/MB | variant |"
    yield "|--:|--:|---|---|---|---|---|"
    groups: dict[tuple[int, int, str, str], dict[int, list[Json]]] = {}
    for row in rows:
        variant = VARIANTS.get(row["system"], {}).get(row["variant"], {})
        name = row.get("name") or variant.get("label") or LABELS[row["system"]]
        group = groups.setdefault((row["network"]["hosts"], row["cores"], row["traffic"], name), {})
        group.setdefault(row["network"]["seed"], []).append(row)
    for key, seeds in sorted(groups.items()):
        best = [highest(runs) for runs in seeds.values()]
        loads = [f"{it['mb_s']:.1f}{mark(it)}" if it else "none" for it in best]
        costs = [f"{it['cpu_s_per_mb'] * 1e3:.1f}" for it in best if it]
        variants = sorted({it["variant"] for it in best if it})
        cells = [*map(str, key), *map(", ".join, [loads, costs, variants])]
        yield f"| {' | '.join(cells)} |"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/peers/run starved",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    systems, kinds, add = ["swell", *VARIANTS], ["even", "uneven"], parser.add_argument
    add("--systems", nargs="*", choices=systems, default=systems, help="none prints the table")
    add("--variants", nargs="+", help="run only these variants of the peers")
    add("--traffic", nargs="+", choices=kinds, default=kinds, help="the blocks' sizes")
    add("--cores", type=int, default=1, help="how many the hosts share")
    add("--hosts", type=int, default=12, help="how many validators")
    add("--slots", type=int, default=36, help="how many slots of 400 ms are timed")
    add("--seeds", nargs="+", type=int, default=[11], help="each fixes links and proposers")
    add("--first", type=float, default=4, help="the MB/s at which a search begins")
    add("--rates", nargs="+", type=float, help="run at these MB/s, and do not search")
    add("--name", help="what the table calls this build of Swell")
    add("--results", type=Path, default=HERE / "starved.jsonl", help="runs are appended to it")
    return parser.parse_args()


def run(args: argparse.Namespace, cores: Cores, it: Series, network: Network, traffic: str) -> None:
    def carries(mb_s: float) -> bool:
        case = StarvedCase(network, it.workload, 0, 100 * 8 * mb_s / SLOWEST_MBPS, traffic)
        row: Json = {"system": it.system, "variant": it.variant, "settings": it.settings}
        row |= {"name": args.name} if args.name and it.system == "swell" else {}
        row |= {"cores": args.cores, "mb_s": mb_s} | asdict(case) | measure(it, case, cores)
        with args.results.open("a") as file:
            file.write(json.dumps(row) + "\n")
        shown = ["p50_s", "worst_third_s", "undelivered", "cpu_s_per_mb", "download_mean"]
        found = ", ".join(f"{name} {row[name] and round(row[name], 4)}" for name in shown)
        print(f"{it.system} ({it.variant}, {traffic}) at {mb_s} MB/s: {found}", file=sys.stderr)
        return is_carried(row)

    for mb_s in args.rates or []:
        carries(mb_s)
    if not args.rates:
        search(carries, args.first)


def main() -> None:
    args = arguments()
    cores = Cores.split(args.cores)
    args.results.touch()
    chosen = [
        it
        for system in args.systems
        for it in series(system)
        if system == "swell" or not args.variants or it.variant in args.variants
    ]
    for seed in args.seeds:
        for traffic in args.traffic:
            for it in chosen:
                run(args, cores, it, Network(args.hosts, SLOWEST_MBPS, args.slots, seed), traffic)
    print("\n".join(table([json.loads(line) for line in args.results.read_text().splitlines()])))


if __name__ == "__main__":
    main()
