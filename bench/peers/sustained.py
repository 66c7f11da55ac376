"""Compares Swell with its peers under a steady load, on the same kernel links. Needs root.

Each run is appended to the results as it ends, and the same command resumes from there.
"""

# compare.py has no annotations.
# mypy: allow-untyped-calls

import argparse
import asyncio
import itertools
import json
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from compare import settings_for
from harness import SWELL
from sustained_results import PEERS, RECORDED, TRAFFIC, WORKLOADS, is_carried, read_rows, tables
from sustained_run import Case, Json, Network, measure_peer, measure_swell

# Turbine sends 2.6 times the block, so its shreds overflow a link from 38%. Its parity hides that at first.
LOADS = [20, 35, 40, 45, 50, 60, 72, 80, 90]


@dataclass(frozen=True)
class Series:
    """One variant of one system, which is run at rising loads."""

    system: str
    variant: str
    workload: str
    loss_percent: int
    # For Swell, its version. A recorded run is repeated if these have changed.
    settings: Json
    from_load: int = 0


def series_of(system: str, loss_percent: int) -> Iterator[Series]:
    if system == "swell":
        version = subprocess.check_output([SWELL, "--version"], text=True).strip()
        for workload in WORKLOADS:
            yield Series(system, "default", workload, loss_percent, {"version": version})
        return
    peer = PEERS[system]
    links = "full-blocks-loss" if loss_percent else "full-blocks"
    inherited = settings_for(peer["like"], links) if "like" in peer else {}
    for only_for_compare in ["untimed_blocks", "most_blocks"]:
        inherited.pop(only_for_compare, None)
    for variant, own in peer["variants"].items():
        settings = inherited | peer["settings"] | own
        from_load = settings.pop("from_load", 0)
        yield Series(system, variant, peer["workload"], loss_percent, settings, from_load)


def climb(
    series: Series,
    network: Network,
    traffic: str,
    loads: list[int],
    recorded: list[Json],
    results: Path,
) -> str | None:
    """Raises the load until the variant no longer carries it. Returns any run's failure."""
    for load in sorted(load for load in loads if load >= series.from_load):
        case = Case(network, series.workload, series.loss_percent, load, traffic)
        key = {"system": series.system, "variant": series.variant, "settings": series.settings}
        key |= asdict(case)
        row = next((row for row in recorded if all(row[name] == key[name] for name in key)), None)
        if row is None:
            name = f"{series.system} ({series.variant}, {series.workload}, {traffic})"
            name += f" at {load}% load with {series.loss_percent}% loss"
            print(f"Measuring {name}.", file=sys.stderr)
            try:
                if series.system == "swell":
                    row = key | measure_swell(case)
                else:
                    row = key | asyncio.run(measure_peer(case, series.settings))
            except (RuntimeError, OSError) as error:
                return f"{name} failed: {error!r}"
            with results.open("a") as file:
                file.write(json.dumps(row) + "\n")
        if not is_carried(row):
            break
    return None


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/peers/run sustained",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    systems, add = ["swell", *PEERS], parser.add_argument
    add("--systems", nargs="+", choices=systems, default=systems, help="which to run")
    add("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS), help="who proposes")
    add("--variants", nargs="+", help="run only these variants of the peers")
    add("--traffic", nargs="+", choices=TRAFFIC, default=["even"], help="block sizes, or TCP too")
    add("--loads", nargs="+", type=int, default=LOADS, help="in percent of the slowest link")
    add("--losses", nargs="+", type=int, default=[0, 5], help="in percent of packets")
    add("--hosts", type=int, default=12, help="how many validators")
    add(
        "--mbps",
        type=float,
        default=100,
        help="the slowest link; others have up to five times that",
    )
    add("--slots", type=int, default=150, help="how many slots of 400 ms are timed")
    add("--seed", type=int, default=11, help="fixes the links and the proposers")
    add("--jobs", type=int, default=1, help="how many runs go at once")
    add("--results", type=Path, default=RECORDED, help="the file that runs are appended to")
    return parser.parse_args()


def main() -> None:
    args = arguments()
    network = Network(args.hosts, args.mbps, args.slots, args.seed)
    args.results.touch()
    recorded = read_rows(args.results)
    if any(row["network"] != asdict(network) for row in recorded):
        sys.exit(f"{args.results} has runs on {recorded[0]['network']}; give other --results")
    chosen = [
        (series, traffic)
        for traffic, loss, system in itertools.product(args.traffic, args.losses, args.systems)
        for series in series_of(system, loss)
        if series.workload in args.workloads
        and (system == "swell" or not args.variants or series.variant in args.variants)
        # A scenario can list the size of only one block in each slot.
        and (series.workload, traffic) != ("everybody", "uneven")
    ]
    # Each series has a process of its own, or one that is starting would hold up another's clock.
    with ProcessPoolExecutor(args.jobs) as pool:
        climbs = [
            pool.submit(climb, series, network, traffic, args.loads, recorded, args.results)
            for series, traffic in chosen
        ]
        failures = [failure for done in climbs if (failure := done.result())]
    print("\n".join(tables(read_rows(args.results))))
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    main()
