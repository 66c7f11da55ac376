#!/usr/bin/env python3
"""Tests deploy/'s dashboard and alerts against a real Prometheus that scrapes a real testnet.

    scripts/check-monitoring.py target/debug/swell

The testnet has a full disk, a dead node, a node that is cut off and an invalid block. Their alerts
must come up for the right nodes, and every query must name real metrics and give numbers. Without
Prometheus on the path, it unpacks the distribution's package into target/tools.
"""

import json
import math
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
DEPLOY, TOOLS = ROOT / "deploy", ROOT / "target/tools"
PATIENCE_S = 120
VALIDATORS, FULL_DISK, DEAD, CUT_OFF = 8, 5, 6, 7

SCENARIO = f"""
warm_up_s = 4
[node]
slot_s = 2
[validators]
count = {VALIDATORS}
classes = [{{ mbps = 20 }}]
[blocks]
count = {PATIENCE_S}
size_mb = 0.2
list = [{{ slot = 1, conduct = {{ inconsistent = "one-bad-chunk" }} }}]
[[events]]
do = "full-disk"
who = {{ list = [{FULL_DISK}] }}
[[events]]
do = "kill"
who = {{ list = [{DEAD}] }}
[[events]]
do = "black-hole"
who = {{ list = [{CUT_OFF}] }}
"""

direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run(*command, **options):
    subprocess.run(command, check=True, **options)


def install_prometheus():
    """Unpacks the packages and does not install them, which would start a service."""
    os.environ["PATH"] += f":{TOOLS}/usr/bin"
    if shutil.which("prometheus") and shutil.which("promtool"):
        return
    if not shutil.which("apt-get"):
        sys.exit("put prometheus and promtool on the path, and run this again")
    if os.geteuid() == 0:
        run("apt-get", "update", "-qq")
    TOOLS.mkdir(parents=True, exist_ok=True)
    # Newer distributions package promtool apart.
    for package in ["prometheus", "promtool"]:
        if not shutil.which(package):
            run("apt-get", "download", "-qq", package, cwd=TOOLS)
            run("dpkg-deb", "--extract", max(TOOLS.glob(f"{package}_*.deb")), TOOLS)


def eventually(what, attempt):
    deadline, last = time.monotonic() + PATIENCE_S, None
    while time.monotonic() < deadline:
        try:
            return attempt()
        except (AssertionError, OSError, ValueError) as error:
            last = error
            time.sleep(0.25)
    raise AssertionError(f"{what}: {last}")


def start(stack, log, *command):
    """Starts a program that ends with the stack."""
    process = subprocess.Popen(command, stdout=stack.enter_context(log.open("w")), stderr=subprocess.STDOUT)
    stack.callback(process.wait)
    stack.callback(process.terminate)


def start_prometheus(stack, folder, instances):
    config = (DEPLOY / "prometheus.yml").read_text().replace("15s", "1s")
    config = config.replace('["127.0.0.1:7400"]', json.dumps(instances))
    (folder / "prometheus.yml").write_text(config)
    shutil.copy(DEPLOY / "alerts.yml", folder)
    with socket.create_server(("127.0.0.1", 0)) as spare:
        address = f"127.0.0.1:{spare.getsockname()[1]}"
    flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/tsdb"]
    start(stack, folder / "prometheus.log", "prometheus", *flags, f"--web.listen-address={address}")

    def ask(path, **parameters):
        url = f"http://{address}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
        return json.load(direct.open(url, timeout=30))["data"]

    return ask


def check_alerts(ask, instances):
    """An alert that waits before it fires counts from when it is pending."""
    raised = {}
    for alert in ask("alerts")["alerts"]:
        index = instances.index(alert["labels"]["instance"])
        raised.setdefault(alert["labels"]["alertname"], set()).add(index)
    expected = {"SwellDiskFailing": {FULL_DISK}, "SwellDown": {DEAD}}
    expected["SwellNotReady"] = {CUT_OFF, FULL_DISK}
    assert all(raised.get(name) == nodes for name, nodes in expected.items()), raised
    assert raised.get("SwellProposerMisbehaving"), raised
    assert not {"SwellPeerMisbehaving", "SwellCustodyDamaged", "SwellIncompatiblePeers"} & set(raised)


def check_selectors(ask, query):
    """A misspelt name or label is no error to Prometheus; it is an alert that never fires."""
    selectors = re.findall(r"\b(?:swell_\w+|process_\w+|up)\b(?:\{[^}]*\})?", query)
    assert selectors, query
    for selector in selectors:
        assert ask("query", query=selector)["result"], f"nothing matches {selector}"
        for choices in re.findall(r'=~"(\w+(?:\|\w+)+)"', selector):
            for one in (selector.replace(choices, choice) for choice in choices.split("|")):
                assert ask("query", query=one)["result"], f"nothing matches {one}"


def check_panel(ask, query):
    check_selectors(ask, query)
    values = [float(series["value"][1]) for series in ask("query", query=query)["result"]]
    assert any(map(math.isfinite, values)), f"no numbers from {query}"


def check(swell, folder, stack):
    (folder / "scenario.toml").write_text(SCENARIO)
    testnet = [swell, "testnet", folder / "scenario.toml", "--out", folder / "out"]
    start(stack, folder / "testnet.log", *testnet, "--data", folder / "data")
    nodes = eventually("the testnet", lambda: json.loads((folder / "out/nodes.json").read_text()))
    instances = [node["api"].removeprefix("http://") for node in nodes]
    ask = start_prometheus(stack, folder, instances)

    eventually("alerts", lambda: check_alerts(ask, instances))
    metrics = direct.open(f"{nodes[0]['api']}/metrics", timeout=30).read()
    run("promtool", "check", "metrics", input=metrics)
    rules = ask("rules")["groups"][0]["rules"]
    for rule in rules:
        assert rule["health"] == "ok", rule
        eventually(rule["name"], lambda: check_selectors(ask, rule["query"]))
    panels = json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
    queries = [(p["title"], target["expr"]) for p in panels for target in p.get("targets", [])]
    for title, query in queries:
        query = re.sub(r"\$__(rate_interval|range)", "5m", query).replace("$instance", ".*")
        eventually(title, lambda: check_panel(ask, query))
    print(f"monitoring: {len(rules)} alerts and {len(queries)} dashboard queries work")


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    install_prometheus()
    run("promtool", "check", "config", DEPLOY / "prometheus.yml")
    run("promtool", "test", "rules", DEPLOY / "alerts.test.yml")
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        try:
            check(os.path.abspath(sys.argv[1]), Path(name), stack)
        except AssertionError as error:
            for log in Path(name).glob("*.log"):
                print(f"--- {log.name}\n{log.read_text()[-2000:]}", file=sys.stderr)
            sys.exit(f"failed: {error}")


if __name__ == "__main__":
    main()
