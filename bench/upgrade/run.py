#!/usr/bin/env python3
"""Upgrades a busy testnet to the next wire version and back: bench/upgrade/run.py [--release]

It builds this tree twice, the second time with next-version.patch, and has `swell testnet` replace
one node at a time. It fails on a ban, a late block, custody that is gone, or a certificate that
either build rejects. It also fails unless the logs show that the two builds really met.
"""

import argparse
import collections
import http.client
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
sys.path.insert(0, str(ROOT / "examples"))
from client import Refused, Swell  # noqa: E402

# What the logs say of each connection, and of each optional message.
LOG = "warn,swell_node::daemon=info,swell_protocol::swarm=debug"


def build(work, release, patch):
    """Returns the two programs. The sources are copied, so the working tree is never changed."""
    tree = work / "tree"
    shutil.copytree(ROOT / "crates", tree / "crates", copy_function=shutil.copy)
    for name in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(ROOT / name, tree)
    # In the usual target directory, cargo would later take the patched crates for up to date.
    target = ROOT / "target/upgrade"
    cargo = ["cargo", "build", "--quiet", "--locked", "--bin", "swell", "--target-dir", target]
    cargo += ["--release"] if release else []
    program = target / ("release" if release else "debug") / "swell"

    subprocess.run(cargo, cwd=tree, check=True)
    old = shutil.copy(program, work / "old")
    subprocess.run(["git", "apply", patch], cwd=tree, check=True)
    subprocess.run(cargo, cwd=tree, check=True)
    return old, shutil.copy(program, work / "new")


def collect_certificates(node, certificates, is_over):
    """Follows one node through its restarts. Publishing a block again returns its certificate."""
    while not is_over.is_set():
        try:
            for event in node.events():
                if event["type"] == "dispersed" and event["slot"] not in certificates:
                    published = node.publish(event["slot"], node.get(event["root"]))
                    certificates[event["slot"]] = published["certificate"]
        except (OSError, http.client.HTTPException, Refused):
            time.sleep(0.1)


def run_testnet(old, new, out):
    """Returns the summary, and the certificate of each slot."""
    command = [old, "testnet", HERE / "scenario.toml", "--upgrade-to", new, "--out", out]
    testnet = subprocess.Popen(command, env={**os.environ, "SWELL_LOG": LOG})
    while not (out / "nodes.json").exists():
        if testnet.poll() is not None:
            sys.exit("The testnet did not start.")
        time.sleep(0.2)
    time.sleep(0.2)
    nodes = json.loads((out / "nodes.json").read_text())
    shutil.copy(Path(nodes[0]["token_file"]).with_name("roster.toml"), out)
    certificates = {}
    is_over = threading.Event()
    for node in nodes:
        arguments = (Swell(node["api"], node["token_file"]), certificates, is_over)
        threading.Thread(target=collect_certificates, args=arguments, daemon=True).start()
    testnet.wait()
    is_over.set()
    return json.loads((out / "summary.json").read_text()), certificates


def read_logs(out):
    """Counts the processes of each build, their connections, and the messages that they skipped."""
    counts = collections.Counter()
    for log in out.glob("logs-0/*.log"):
        for life in re.split(r"(?=started version=)", log.read_text())[1:]:
            newest = int(re.search(r"wire=(\d+)", life)[1])
            counts["processes", newest] += 1
            counts["skipped", newest] += life.count("optional message is skipped")
            for version in re.findall(r"has connected .* version=(\d+)", life):
                counts["links", newest, int(version)] += 1
    return counts


def count_verified(program, certificates, out):
    file = out / "certificate.json"
    verify = [program, "verify", "certificate", file, "--roster", out / "roster.toml"]
    verified = 0
    for certificate in certificates.values():
        file.write_text(json.dumps(certificate))
        verified += subprocess.run(verify, capture_output=True).returncode == 0
    return verified


def judge(old, new, summary, certificates, out):
    """Yields whether each check passed, and what it found."""
    records = [json.loads(line) for line in (out / "history-0.jsonl").open()]
    counts = read_logs(out)
    before, after = (int(re.search(r"(\d+), disk", version(program))[1]) for program in (old, new))
    nodes = summary["nodes"]

    processes = [counts["processes", before], counts["processes", after]]
    yield processes == [2 * nodes, nodes], f"processes, old and new: {processes}"
    for speaks in (before, after):
        links = counts["links", after, speaks]
        yield links > 0, f"connections of the new build in version {speaks}: {links}"
    skipped = counts["skipped", before]
    yield skipped > 0, f"optional messages that the old build skipped: {skipped}"

    # The first offence of a peer is always a ban.
    bans = sum(record["event"] == "banned" for record in records)
    yield bans == 0, f"offences and bans: {bans}"
    is_kept = summary["complete"] and summary["violations"] == 0
    yield is_kept, f"broken promises: {summary['violations']}"
    late = summary["late"] + summary["undelivered"]
    yield late == 0, f"late or undelivered: {late} of {summary['pairs']} pairs"
    reads = collections.Counter(r["found"] for r in records if r["event"] == "chunk_read")
    yield set(reads) == {"valid"}, f"chunks read back from custody: {dict(reads)}"
    for name, program in (("old", old), ("new", new)):
        verified = count_verified(program, certificates, out)
        blocks = summary["blocks"]
        yield verified == blocks, f"certificates that the {name} build accepts: {verified} of {blocks}"


def version(program):
    return subprocess.run([program, "--version"], capture_output=True, text=True).stdout.strip()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--release", action="store_true", help="make release builds")
    parser.add_argument("--patch", type=Path, default=HERE / "next-version.patch")
    parser.add_argument("--out", type=Path, default=ROOT / f"runs/upgrade-{int(time.time())}")
    args = parser.parse_args()
    args.out.mkdir(parents=True)
    with tempfile.TemporaryDirectory(prefix="swell-upgrade-") as work:
        old, new = build(Path(work), args.release, args.patch.resolve())
        print(f"old: {version(old)}\nnew: {version(new)}", flush=True)
        summary, certificates = run_testnet(old, new, args.out)
        checks = list(judge(old, new, summary, certificates, args.out))
    print()
    for has_passed, finding in checks:
        print(f"  {'ok    ' if has_passed else 'FAILED'}  {finding}")
    return not all(has_passed for has_passed, _ in checks)


if __name__ == "__main__":
    sys.exit(main())
