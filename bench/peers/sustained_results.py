"""Reads the runs that sustained.py has recorded, and picks each system's best at each load."""

import itertools
import json
import math
import tomllib
from collections.abc import Iterator
from pathlib import Path

from harness import HERE
from sustained_run import Json

PEERS = tomllib.loads((HERE / "sustained.toml").read_text())
LABELS = {"swell": "Swell"} | {name: peer["label"] for name, peer in PEERS.items()}
WORKLOADS = {"leader": "One proposer", "everybody": "Everybody proposes"}
TRAFFIC = {"even": "", "uneven": ", uneven blocks", "tcp": ", beside TCP"}
RECORDED = HERE / "sustained.jsonl"
# A system carries a load if each third of the run has a p99 within Swell's own promise.
DEADLINE_S = 2
# Swell's testnet calls a machine saturated above this share of its CPU.
SATURATED = 0.9

# For each system, its best run at each load.
Curves = dict[str, dict[int, Json]]


def read_rows(path: Path) -> list[Json]:
    """A later run of the same variant and case replaces an earlier one."""
    names = ["system", "variant", "workload", "traffic", "loss_percent", "load_percent"]
    rows = map(json.loads, path.read_text().splitlines())
    return list({tuple(row[name] for name in names): row for row in rows}.values())


def p99_s(row: Json) -> float:
    return float(row["p99_s"] or math.inf)


def is_carried(row: Json) -> bool:
    return row["worst_third_s"] is not None and row["worst_third_s"] <= DEADLINE_S


def is_disturbed(row: Json) -> bool:
    """True if the machine, and not the system under test, may have made the run slow."""
    return bool(row["delay_line"]["fell_behind"] or row["host_cpu_max"] > SATURATED)


def panels(rows: list[Json]) -> Iterator[tuple[str, list[Json]]]:
    """Groups the runs by workload, traffic and loss, each under a title."""
    for workload, traffic in itertools.product(WORKLOADS, TRAFFIC):
        title = WORKLOADS[workload] + TRAFFIC[traffic]
        own = [row for row in rows if (row["workload"], row["traffic"]) == (workload, traffic)]
        for loss in sorted({row["loss_percent"] for row in own}):
            words = f"{loss}% loss" if loss else "no loss"
            yield f"{title}, {words}", [row for row in own if row["loss_percent"] == loss]


def best(rows: list[Json]) -> Curves:
    curves: Curves = {system: {} for system in LABELS}
    for row in sorted(rows, key=lambda row: (row["load_percent"], p99_s(row))):
        curves[row["system"]].setdefault(row["load_percent"], row)
    return {system: curve for system, curve in curves.items() if curve}


def cell(row: Json) -> str:
    notes = [f"{row['undelivered']} undelivered"] * bool(row["undelivered"])
    notes += [f"broke {check}" for check in row.get("broken", [])]
    notes += [f"TCP {way} {share:.0%}" for way, share in row.get("tcp_share", {}).items()]
    notes += ["busy machine"] * is_disturbed(row)
    time = f"{row['p99_s']:.2f}" if row["p99_s"] else "never"
    return f"{time} ({', '.join(notes)})" if notes else time


def cpu_cell(curve: dict[int, Json]) -> str:
    """CPU for each MB delivered, at the highest load that is carried."""
    carried = [row for row in curve.values() if is_carried(row)]
    return f"{carried[-1]['cpu_s_per_mb'] * 1e3:.1f}" if carried else ""


def tables(rows: list[Json]) -> Iterator[str]:
    """The lines of one Markdown table for each workload, traffic and loss."""
    for title, runs in panels(rows):
        loads = sorted({row["load_percent"] for row in runs})
        yield f"\n{title}: p99 in seconds, by load.\n"
        yield f"| system | {' | '.join(f'{load}%' for load in loads)} | carries | CPU there, ms/MB |"
        yield "|---|" + "--:|" * (len(loads) + 2)
        for system, curve in best(runs).items():
            cells = [cell(curve[load]) if load in curve else "" for load in loads]
            carried = [
                it["load_percent"] for it in runs if it["system"] == system and is_carried(it)
            ]
            most = f"{max(carried)}%" if carried else "none"
            yield f"| {LABELS[system]} | {' | '.join(cells)} | {most} | {cpu_cell(curve)} |"
