"""Makes a fresh record in every mode, and prints a line for each promise. See README.md."""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROWS = {"B": 14, "P": 138, "R": 15, "X": 21, "U": 185}
PROCESS = "kill,term,pause,loop,killall,termall,several"
LINKS = "cut,oneway,split,pairs,loss,blind"
DISKS = "wipe,restore,drain,disk,hints"
MODES = {
    "clock": f"retained=200 followers=2 faults={PROCESS},{LINKS},{DISKS},clock",
    "told": f"mode=told n=5 bls=0 faults={PROCESS},{LINKS},{DISKS},untold,halt,long",
    "rounds": f"mode=rounds n=5 faults={PROCESS},{LINKS},wipe,drain,untold,untold,halt",
    "fast": "mode=told n=4 outside=1 slot_ms=2000 pace_ms=150 retained=0 size=8000 term=200"
    f" faults={PROCESS},cut,split,wipe,drain,untold",
    "spares": "n=5 spares=2 followers=0 faults=kill,term,pause,cut,cut,split,pairs,blind,several",
    "told-spares": "mode=rounds n=4 spares=1 faults=kill,term,pause,cut,split,pairs,blind,untold",
    "drains": "mode=told n=5 again=50 supplies=4 faults=drain,drain,drain,kill,pause,cut,halt",
    "sets": f"n=5 outside=2 term=50 faults={PROCESS},cut,split,wipe,drain,late",
    "terms": f"mode=rounds n=4 outside=2 term=40 last=1 faults={PROCESS},cut,wipe,drain,late",
    "several": f"n=7 nat=2 per_slot=3 slot_ms=500 size=20000 faults={PROCESS},{LINKS},wipe,drain",
    "loss": "n=5 per_slot=3 size=10000 retained=200 faults=loss,loss,loss,short,mtu,oneway",
    "disks": "n=5 retained=200 series=1 faults=disk,disk,damage,vanish,hints,restore,wipe",
    "storm": "n=10 offline=3 loss=5 followers=0 mbps=20 size=1000000 even=1 slot_ms=6200"
    " reads=0 supplies=0 streams=0 series=0",
    "third-away": "n=10 offline=3 followers=0 slot_ms=500 series=1 faults=kill,term,pause,cut,loss",
    "far": "mode=rounds n=5 delay_ms=150 mbps=20 size=30000 series=3"
    f" faults={PROCESS},{LINKS},wipe,drain,untold",
    "liar": "n=5 crooked=1 slot_ms=500 series=1 faults=kill,pause,cut,wipe,loss",
}


def play(name, args):
    out = args.out / name
    out.mkdir(parents=True, exist_ok=True)
    if name == "liar" and "CROOKED" not in os.environ:
        return print("liar: left out, since $CROOKED is not set")
    words = (
        ["load.py", out, f"seed={args.seed}{list(MODES).index(name)}"]
        if name in MODES
        else ["cases.py", out]
    )
    words += [*MODES[name].split(), f"seconds={args.seconds}", *args.set] if name in MODES else []
    alone = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    limit = ["timeout", "-s", "INT", "-k", "5", str(args.seconds + 110 if name in MODES else 300)]
    with open(out / "driver.log", "w") as log:
        command = [*limit, *alone, sys.executable, "-B", HERE / words[0], *words[1:]]
        code = subprocess.run(command, stdout=log, stderr=log).returncode
    return judge(name, args) | ({"unfinished": True} if code else {})


def judge(name, args):
    out = args.out / name
    command = [sys.executable, "-B", HERE / "check.py", out]
    done = subprocess.run(command, capture_output=True, text=True)
    (out / "verdict.txt").write_text(done.stdout + done.stderr)
    print(done.stdout + done.stderr, end="", flush=True)
    if done.returncode > 1 or done.stderr:
        return {"checks": {}, "unfinished": True}
    return json.loads((out / "summary.json").read_text())


def expand(rows):
    for word in rows.split():
        first, _, last = word.partition("-")
        yield from (f"{first[0]}{n}" for n in range(int(first[1:]), int((last or first)[1:]) + 1))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modes", nargs="*", default=["cases", *MODES])
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=int, default=110, help="of faults, in each mode")
    parser.add_argument("--jobs", type=int, default=9)
    parser.add_argument("--set", nargs="*", default=[], help="settings of load.py, for every mode")
    parser.add_argument("--out", type=Path, help="for records and logs")
    parser.add_argument("--again", action="store_true", help="only judge the records in --out")
    args, began = parser.parse_args(), time.time()
    args.out = (args.out or Path(tempfile.mkdtemp(prefix="swell-record-"))).resolve()
    os.environ["SWELL"] = os.path.abspath(os.environ.get("SWELL", "target/release/swell"))
    os.environ.setdefault("TMPDIR", "/dev/shm")
    print(f"{os.environ['SWELL']}, seed {args.seed}, records in {args.out}", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        work = judge if args.again else play
        summaries = dict(
            zip(args.modes, pool.map(lambda it: work(it, args), args.modes), strict=True)
        )

    table = defaultdict(
        lambda: {"made": 0, "broken": defaultdict(int), "known": defaultdict(int), "names": set()}
    )
    for summary in filter(None, summaries.values()):
        for name, it in summary["checks"].items():
            for row in expand(it["rows"]) if it["made"] else []:
                table[row]["made"] += it["made"]
                table[row]["names"].add(name)
                table[row]["broken"][name] += it["broken"]
                for label, count in it["known"].items():
                    table[row]["known"][label] += count
    print(f"\n{'row':5} {'checks':>8} {'breaks':>6} {'known':>6}  what was checked, or what broke")
    rows = [f"{letter}{n + 1}" for letter, count in ROWS.items() for n in range(count)]
    for row in rows:
        if not (it := table.get(row)):
            print(f"{row:5} not exercised")
            continue
        broken = [f"BROKEN {name}: {n}" for name, n in it["broken"].items() if n]
        known = [f"known {label}: {n}" for label, n in it["known"].items()]
        counts = f"{it['made']:8} {sum(it['broken'].values()):6} {sum(it['known'].values()):6}"
        print(
            f"{row:5} {counts}  {'; '.join(broken + known) or ', '.join(sorted(it['names'])[:3])}"
        )
    failed = [row for row in rows if row in table and any(table[row]["broken"].values())]
    unfinished = [name for name, it in summaries.items() if it and it.get("unfinished")]
    print(
        f"\n{len(table)} of {len(rows)} rows exercised, and {len(failed)} broken, in"
        f" {time.time() - began:.0f} s"
    )
    if unfinished:
        print("these modes did not reach their end:", *unfinished)
    return 1 if failed else 2 if unfinished else 0


sys.exit(main())
