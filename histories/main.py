"""Runs random histories on real `swell run` processes, and checks them. See README.md."""

import argparse
import collections
import concurrent.futures
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

import answers
import extras
import large
import plan as plans
import play
import questions


def judge(path, is_timed=True):
    checker = answers.Checker()
    for line in open(path):
        checker.take(json.loads(line))
    checker.failures = [it for it in checker.failures if is_timed or not it["is_timed"]]
    return checker


def signature(failure):
    return failure["kind"] + "".join(f"; {fact}" for fact in failure["facts"])


def run_here(folder):
    """Plays this folder's plan in the present network namespace, and leaves the record and logs."""
    plan = json.load(open(f"{folder}/plan.json"))
    with tempfile.TemporaryDirectory(prefix="histories-") as homes:
        with open(f"{folder}/record.jsonl", "w") as file:
            try:
                play.play(questions.Player, plan, f"{homes}/net", file, answers.Checker())
            finally:
                for home in os.scandir(f"{homes}/net"):
                    if os.path.exists(f"{home.path}/log"):
                        shutil.copy(f"{home.path}/log", f"{folder}/{home.name}.log")


def run(plan, folder, is_timed=True):
    """Plays a plan in a network namespace of its own. Gives the checker, or None on an error."""
    os.makedirs(folder, exist_ok=True)
    with open(f"{folder}/plan.json", "w") as file:
        json.dump(plan, file)
    # With process ids of its own too, no node outlives it.
    shell = ["unshare", "-npf", "--kill-child", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    done = subprocess.run([*shell, sys.executable, os.path.abspath(__file__), "--here", folder])
    return judge(f"{folder}/record.jsonl", is_timed) if done.returncode == 0 else None


def report(name, checker):
    """Prints each kind of failure with its first case, and says whether there is any."""
    network = checker.network
    shape = f"{network['kind']}, {len(network['habits'])} nodes, slot_ms {network['slot_ms']}"
    lines = [f"{name}: {shape}, pace {network['pace_ms']}, retained {network['retained']}"]
    lines[0] += "".join(f", {name}" for name in checker.features if name in extras.EXTRAS)
    kinds = collections.defaultdict(list)
    for failure in checker.failures:
        kinds[signature(failure)].append(failure)
    for kind, (first, *rest) in kinds.items():
        lines.append(f"    {1 + len(rest)} x {kind}")
        lines.append(f"        at height {first['height']}: {json.dumps(first['record'])}")
    print("\n".join(lines), flush=True)
    return bool(checker.failures)


def search(options):
    end = time.time() + 60 * options.minutes
    count = options.count or (sys.maxsize if options.minutes else options.jobs)
    seeds = iter(options.seeds or range(options.seed, options.seed + count))
    counts, kinds, codes = collections.Counter(), collections.Counter(), {0}

    def work(_):
        for seed in seeds:
            choices = options.only, options.without, options.nodes, options.also
            plan = large.draw(seed) if options.large else plans.draw(seed, options.long, *choices)
            folder = f"{options.out}/{seed}"
            if checker := run(plan, folder, not options.untimed):
                counts.update(checker.counts, histories=1)
                kinds.update({signature(failure) for failure in checker.failures})
                codes.add(int(report(f"seed {seed}", checker)))
                if not checker.failures and not options.keep:
                    shutil.rmtree(folder)
            else:
                print(f"seed {seed}: could not be run", flush=True)
                codes.add(2)
            if options.minutes and time.time() >= end:
                return

    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(work, range(options.jobs)))
    print(", ".join(f"{count} {name}" for name, count in sorted(counts.items())))
    for kind, count in sorted(kinds.items()):
        print(f"in {count} histories: {kind}")
    return 1 if 1 in codes else max(codes)


def shrink(options):
    """Leaves out actions for as long as the same kind of failure shows, and time is left."""
    folder, end = options.shrink, time.time() + 60 * options.minutes
    plan = json.load(open(f"{folder}/plan.json"))
    failures = judge(f"{folder}/record.jsonl").failures
    first = failures[0]
    block, tries = first["record"].get("block"), itertools.count()

    def shows(actions):
        trial = f"{folder}/try-{next(tries)}"
        checker = run({**plan, "actions": actions}, trial)
        shutil.rmtree(trial)
        return checker and any(signature(it) == signature(first) for it in checker.failures)

    # The last action is always kept, since it says when the history ends.
    *actions, last = [it for it in plan["actions"] if it["at"] <= first["height"] + 5] + [
        {"at": first["height"] + 10, "do": "halt", "seconds": 0, "lot": 0}
    ]
    guesses = [lambda it: it.get("block", block) != block]
    guesses += [lambda it, do=do: it["do"] == do for do in {action["do"] for action in actions}]
    groups, size = [[it for it in actions if guess(it)] for guess in guesses], len(actions)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        while time.time() < end and (groups or size > 1):
            if not groups:
                size = max(1, min(size, len(actions)) // 2)
                groups = [actions[at : at + size] for at in range(0, len(actions), size)]
            batch, groups = groups[: options.jobs], groups[options.jobs :]
            trials = [[it for it in actions if it not in group] for group in batch]
            shown = list(pool.map(shows, [trial + [last] for trial in trials]))
            if good := [index for index, does in enumerate(shown) if does]:
                actions, groups = trials[good[0]], [batch[index] for index in good[1:]] + groups
                with open(f"{folder}/shrunk.json", "w") as file:
                    json.dump({**plan, "actions": actions + [last]}, file, indent=1)
                print(f"{len(actions)} actions are left, in {folder}/shrunk.json", flush=True)
    return 0


def tell(path, block, node):
    """Prints what happened to one block, among the faults and the sets."""
    checker = answers.Checker()
    quiet = ("begin", "tell", "name", "status", "known", "ahead", "network")
    quiet += ("turn", "listening", "explain", "asking", "links_change", "links_changed")
    records = [json.loads(line) for line in open(path)]
    list(map(checker.take, records))
    for record in records:
        subject = record.get("block") or checker.blocks.get(record.get("root"), record.get("root"))
        is_here = node in (None, record.get("node", node)) or record["op"] == "publish"
        if record["op"] not in quiet and subject in (None, block) and is_here:
            rest = {k: v for k, v in record.items() if k not in ("t", "op", "block", "root")}
            height = checker.height_at(record["t"])
            print(f"{record['t']:8.2f} h{height:<4} {record['op']:10} {rest}")


def main():
    def names(text):
        known = plans.FEATURES + extras.EXTRAS
        words = extras.EXTRAS if text == "extras" else text.split(",")
        return [name for name in words if name in known or parser.error(name)]

    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1, help="the first seed")
    add("--seeds", type=int, nargs="+", help="these seeds, and no others")
    add("--count", type=int, help="so many histories, and not one for each job")
    add("--minutes", type=float, default=0, help="begin histories for so long")
    add("--untimed", action="store_true", help="leave out failures that a slow machine can cause")
    add("--jobs", type=int, default=1, help="histories at once; each needs under one core")
    add("--long", action="store_true", help="the default retention, and histories of 15 minutes")
    add("--large", action="store_true", help="a short history among 140 validators")
    add("--nodes", type=int, help="so many processes, and not 4 to 7")
    add("--with", dest="only", type=names, default=[], help=",".join(plans.FEATURES))
    add("--also", type=names, default=[], help="`extras`, or some: " + ",".join(extras.EXTRAS))
    add("--without", type=names, default=[], help="features to switch off")
    add("--out", default="runs/histories", help="where failed histories are kept")
    add("--keep", action="store_true", help="keep those that pass too")
    add("--plan", metavar="FILE", help="play this plan, and draw none")
    add("--check", metavar="FOLDER", nargs="+", help="judge these records again")
    add("--block", help="with --check, print what happened to this block")
    add("--node", type=int, help="with --block, only at this node")
    add("--shrink", metavar="FOLDER", help="shrink this history's plan, for --minutes")
    add("--here", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if "SWELL_OLD" not in os.environ:
        if "releases" in options.only:
            parser.error("`releases` needs an earlier program in $SWELL_OLD")
        options.also = [name for name in options.also if name != "releases"]
    if options.here:
        return run_here(options.here)
    if options.check and options.block:
        return tell(f"{options.check[0]}/record.jsonl", options.block, options.node)
    if options.check:
        return max([int(report(it, judge(f"{it}/record.jsonl"))) for it in options.check])
    if options.plan:
        checker = run(json.load(open(options.plan)), f"{options.out}/replay")
        return int(report(options.plan, checker)) if checker else 2
    return shrink(options) if options.shrink else search(options)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
