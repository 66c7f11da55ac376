"""Compares how Swell and gossipsub bring a steady stream of blocks to followers. Needs root.

Eight validators propose in turn. Swell's followers know only three of them. Gossipsub's hosts,
validators and followers alike, have random neighbours. The systems take turns on the same kernel
links, and each run prints one line of JSON. The figures are of the followers alone.
"""

# compare.py and harness.py have no annotations.
# mypy: allow-untyped-calls

import argparse
import asyncio
import json
import os
import subprocess
import tempfile
from pathlib import Path

import compare
from harness import SWELL, Run
from sustained_run import GIVE_UP_S, SLOT_S, Json, Times, figures, play

VALIDATORS = 8
SCENARIO = """\
seed = {seed}
warm_up_s = 30
tail_s = 7

[validators]
count = {validators}
classes = [
    {{ name = "entry", share = 0.375, mbps = {most}, declared = false }},
    {{ name = "slowest", share = 0.25, mbps = {least}, declared = false }},
    {{ name = "rest", mbps = [{least}, {most}], declared = false }},
]

[[followers]]
count = {followers}
classes = [{{ share = 0.25, mbps = {least} }}, {{ mbps = [{least}, {most}] }}]
upstreams = [{{ class = "entry", count = 3 }}]

[network]
regions = "world"

[node]
slot_s = {slot_s}

[blocks]
count = {slots}
size_mb = {size_mb}
"""
# Each is a table of settings.toml, and what differs from it.
GOSSIPSUB: dict[str, tuple[str, Json]] = {
    # Whole messages in a mesh of eight, as Ethereum runs it.
    "gossipsub": ("gossipsub-whole", {"mesh": [6, 8, 12], "gossip_peers": 6}),
    "gossipsub-thin": ("gossipsub-whole", {}),
    "gossipsub-pieces": ("gossipsub-pieces", {}),
}


def measure_swell(scenario: Path, stretch: int) -> Json:
    options = ["--links=kernel", f"--stretch={stretch}", f"--out={scenario.with_name('run')}"]
    command = [str(SWELL), "testnet", str(scenario), "--json", *options]
    # It exits non-zero if it breaks a promise, such as its deadline. That is a result too.
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    summary = json.loads(done.stdout.splitlines()[-1])
    row = {name: summary["followers"][name] for name in ["p50_s", "p99_s", "max_s", "pairs"]}
    return row | {
        "download_mean": summary["followers"]["download_mean"],
        "broken": [name for name, status in summary["promises"].items() if status == "broken"],
        "host_cpu_max": summary["host_cpu_max"],
        "delay_line": summary["delay_line"],
    }


async def play_in_turn(run: Run, proposers: list[int], stretch: int) -> Times:
    """The followers' times. A stretch lengthens the slots, and is then taken out of the times."""
    blocks = [run.plan["blocks"][0] | {"proposer": proposer} for proposer in proposers]
    times, _ = await play(run, blocks, per_slot=1, slot_s=SLOT_S * stretch)
    # A block's times leave out its proposer, and the followers come last.
    return [[took / stretch for took in block[VALIDATORS - 1 :]] for block in times]


async def measure_gossipsub(scenario: Path, system: str, stretch: int) -> Json:
    table, changes = GOSSIPSUB[system]
    settings = compare.settings_for(table, "brief") | changes
    for name in ["untimed_blocks", "most_blocks"]:
        settings.pop(name, None)
    run = Run(scenario.parent, GIVE_UP_S * stretch)
    try:
        await run.start([scenario, f"--stretch={stretch}"], settings)
        size_bytes = run.plan["blocks"][0]["size_bytes"]
        # Every validator first proposes off the clock, which opens TCP's windows.
        await play_in_turn(run, list(range(VALIDATORS)), stretch)
        before = await run.until_quiet()
        run.forget()
        await run.ask_links("delay")
        proposers = [block["proposer"] for block in run.plan["blocks"]]
        row = figures(await play_in_turn(run, proposers, stretch))
        after = await run.traffic()
        received = sum(after[host][1] - before[host][1] for host in range(VALIDATORS, len(after)))
        return row | {
            "download_mean": received / (row["pairs"] * size_bytes),
            "host_cpu_max": max(run.cpu.shares, default=0),
            "delay_line": await run.ask_links("delay"),
        }
    finally:
        run.stop()


def measure(system: str, seed: int, args: argparse.Namespace) -> Json:
    with tempfile.TemporaryDirectory(prefix="swell-peers-", dir="/dev/shm") as directory:
        scenario = Path(directory) / "followers.toml"
        scenario.write_text(
            SCENARIO.format(
                seed=seed,
                validators=VALIDATORS,
                followers=args.followers,
                least=100 / args.shrink,
                most=500 / args.shrink,
                slot_s=SLOT_S,
                slots=args.slots,
                size_mb=1 / args.shrink,
            )
        )
        if system == "swell":
            return measure_swell(scenario, args.stretch)
        return asyncio.run(measure_gossipsub(scenario, system, args.stretch))


def main() -> None:
    systems = ["swell", *GOSSIPSUB]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--followers", type=int, default=100)
    parser.add_argument("--slots", type=int, default=50)
    parser.add_argument(
        "--shrink", type=float, default=1, help="divides the 1 MB and the links' 100 to 500 Mbps"
    )
    parser.add_argument(
        "--stretch", type=int, default=1, help="slows time by this factor, for few cores"
    )
    args = parser.parse_args()
    for seed in args.seeds:
        for system in args.systems:
            row = {"system": system, "seed": seed} | measure(system, seed, args)
            print(json.dumps(row | {"load": round(os.getloadavg()[0])}), flush=True)


if __name__ == "__main__":
    main()
