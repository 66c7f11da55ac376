#!/usr/bin/env python3
"""Cuts each connection between the protocol's parts in turn, and reports the cuts that no test catches.

A connection is an arm of the router's `match` on a `Signal`, or a call by which the router changes
a part: one to a function that takes `&mut self` or `&mut Cx`. Both are found in the source. A cut
arm does nothing, and a cut call gives its type's default. A call whose type has none is left alone,
since its caller cannot go on without it.

All cuts are compiled at once into a copy of the crate, each behind a switch. For each cut, only the
tests that reach it are run, the quickest first. A test that hangs has caught its cut.

The exit status is 1 if a cut was missed.
"""

import argparse
import concurrent.futures
import json
import os
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from mutants import ROOT, TEST_ENVIRONMENT

SOURCE = Path("crates/live/src")
SWITCH = """
pub(crate) fn is_cut(number: usize) -> bool {
    use std::sync::atomic::{AtomicBool, Ordering};
    static CUT: std::sync::OnceLock<Option<usize>> = std::sync::OnceLock::new();
    static REACHED: [AtomicBool; 4096] = [const { AtomicBool::new(false) }; 4096];
    if !REACHED[number].swap(true, Ordering::Relaxed) {
        eprintln!("reached cut {number}");
    }
    *CUT.get_or_init(|| std::env::var("SWELL_CUT").ok()?.parse().ok()) == Some(number)
}
"""
ARM = re.compile(r"^ +(?=Signal::(\w+)(?:\(.*\)| \{.*\})? =>)", re.MULTILINE)
CALL = re.compile(r"\b(?:(?:self|swarm)(?!\.cx\b)(?:\s*\.\w+)+\s*\.|[A-Z]\w+::(?!new\b))(\w+)\(")
CHANGER = re.compile(r"\bfn (\w+)(?:<.*>)?\(\s*(?:&mut self|(?:&self,\s*)?cx: &mut Cx)")


@dataclass
class Cut:
    file: Path
    line: int
    name: str
    # What to insert, and where in the file.
    edits: list

    def __str__(self):
        return f"{self.file.relative_to(SOURCE)}:{self.line}: {self.name}"


def sources(folder):
    """The files below a folder that are not tests, with their text."""
    paths = sorted(path.relative_to(ROOT) for path in (ROOT / folder).rglob("*.rs"))
    paths = [path for path in paths if not re.search(r"tests|fixture", str(path))]
    return {path: (ROOT / path).read_text() for path in paths}


def end_of_call(text, start):
    depth = 0
    for bracket in re.compile(r"//.*|[()]").finditer(text, start):
        depth += {"(": 1, ")": -1}.get(bracket[0], 0)
        if bracket[0] == ")" and depth == 0:
            return bracket.end()


def find_cuts(folder):
    changers = {name for text in sources(SOURCE).values() for name in CHANGER.findall(text)}
    cuts = []
    for file, text in sources(folder).items():

        def add(match, name, *edits):
            edits = [(at, code.replace("CUT", f"crate::is_cut({len(cuts)})")) for at, code in edits]
            cuts.append(Cut(file, text.count("\n", 0, match.start()) + 1, name, edits))

        for arm in ARM.finditer(text):
            add(arm, f"Signal::{arm[1]}", (arm.end(), f"Signal::{arm[1]} {{ .. }} if CUT => {{}} "))
        for call in CALL.finditer(text):
            if call[1] in changers:
                opening = call.start(), "(if CUT { Default::default() } else { "
                closing = end_of_call(text, call.start()), " })"
                add(call, re.sub(r"\s|^self\s*\.|\($", "", call[0]), opening, closing)
    return dict(enumerate(cuts))


def build(cuts, tree):
    """Builds the crate's tests with these cuts in it, and returns the program.

    Cuts that do not compile are removed from `cuts`.
    """
    shutil.rmtree(tree / "crates", ignore_errors=True)
    shutil.copytree(ROOT / "crates", tree / "crates")
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy2(ROOT / name, tree)
    for file in {cut.file for cut in cuts.values()}:
        text = (tree / file).read_text()
        edits = [edit for cut in cuts.values() if cut.file == file for edit in cut.edits]
        for at, code in sorted(edits, reverse=True):
            text = text[:at] + code + text[at:]
        (tree / file).write_text(text)
    with open(tree / SOURCE / "lib.rs", "a") as lib:
        lib.write(SWITCH)
    command = ["cargo", "test", "-p", "swell-live", "--lib", "--profile=mutants", "--no-run"]
    # Each test runs many times, so optimising pays.
    command += ["--config=profile.mutants.package.swell-live.opt-level=1", "--message-format=json"]
    environment = os.environ | {"CARGO_TARGET_DIR": str(tree / "target")}
    done = subprocess.run(command, cwd=tree, env=environment, capture_output=True, text=True)
    lines = [json.loads(line) for line in done.stdout.splitlines()]
    if done.returncode:
        errors = [line["message"] for line in lines if line.get("message", {}).get("level") == "error"]
        # Such an error points just after its cut's switch.
        marks = [mark for error in errors for span in error["spans"] for mark in span["text"]]
        before = "\n".join(mark["text"][: mark["highlight_start"] - 1] for mark in marks)
        unviable = set(re.findall(r"is_cut\((\d+)\) \{ $", before, re.MULTILINE))
        if not unviable:
            sys.exit("".join(error["rendered"] for error in errors) or done.stderr)
        for number in unviable:
            print(f"left alone {cuts.pop(int(number))}")
        return build(cuts, tree)
    return next(line["executable"] for line in lines if line.get("executable"))


def run(program, test, cut=None, limit_s=None):
    """Whether a test passes, which cuts it reaches, and how long it takes."""
    # A node that allocates without end must fail its test, and not take the machine with it.
    command = ["prlimit", "--as=4000000000", program, "--exact", test, "--nocapture"]
    environment = os.environ | TEST_ENVIRONMENT | {"SWELL_CUT": str(cut)}
    start = time.monotonic()
    try:
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=limit_s)
    except subprocess.TimeoutExpired:
        return False, set(), limit_s
    reached = set(map(int, re.findall(r"reached cut (\d+)", done.stderr)))
    return done.returncode == 0, reached, time.monotonic() - start


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--only", default="", help="a pattern for the cuts to try")
    parser.add_argument("--list", action="store_true", help="print the cuts, and try none")
    parser.add_argument("--verbose", action="store_true", help="also say which test caught each cut")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="tests at a time")
    args = parser.parse_args()

    cuts = find_cuts(SOURCE / "router")
    cuts = {number: cut for number, cut in cuts.items() if re.search(args.only, str(cut))}
    if not cuts:
        sys.exit("no cut was chosen; check --only")
    if args.list:
        return print(*cuts.values(), sep="\n")
    program = build(cuts, ROOT / "target/cuts")
    # The tests of serving and of followers drive a whole engine too.
    listed = subprocess.check_output([program, "--list", "router::", "serving::", "follower::"], text=True)
    tests = re.findall(r"^(.*): test$", listed, re.MULTILINE)

    with concurrent.futures.ThreadPoolExecutor(args.jobs) as pool:
        uncut = dict(zip(tests, pool.map(lambda test: run(program, test), tests)))
        if failed := [test for test, (passed, _, _) in uncut.items() if not passed]:
            sys.exit("these fail with nothing cut:\n" + "\n".join(failed))

        def catcher(number):
            for test, (_, reached, took_s) in sorted(uncut.items(), key=lambda item: item[1][2]):
                if number in reached and not run(program, test, number, 30 + 20 * took_s)[0]:
                    return test

        missed = 0
        for number, test in zip(cuts, pool.map(catcher, cuts)):
            missed += test is None
            if test is None or args.verbose:
                print(f"caught {cuts[number]}: {test}" if test else f"MISSED {cuts[number]}", flush=True)
    print(f"{len(cuts) - missed} of {len(cuts)} cuts caught")
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
