"""The shipped alerts in a real Prometheus, and the manual's settings in a real nginx."""

import http.client
import json
import re
import shutil
import time
import urllib.request
from pathlib import Path

import pytest

from regressions.signing.guarded import standing_by
from rig import block, require, until
from rig.etcd import Etcd

DEPLOY = Path(__file__).parents[3] / "deploy"
# Where CI unpacks Prometheus.
UNPACKED = DEPLOY.parent / "target/tools/usr/bin"


@pytest.mark.bug("O51")
@pytest.mark.nightly
def test_a_hot_spare_raises_only_the_alert_that_the_manual_names(network, trigger):
    """Each minute of the rules is two seconds here."""
    prometheus = shutil.which("prometheus") or shutil.which("prometheus", path=UNPACKED)
    require(prometheus, "install prometheus, or run scripts/check-monitoring.py")
    net = network(4, "--slot-ms", 500, schedule=[0])
    Etcd(net, 1).guard(net[0])
    net.up()
    if trigger:
        standing_by(net.add_spare(net[0]))
    folder, targets = net.sandbox.folder, [f"127.0.0.1:{node.port}" for node in net.nodes]
    rules = (DEPLOY / "alerts.yml").read_text()
    rules = re.sub(r"(\[|for: )(\d+)m", lambda it: f"{it[1]}{2 * int(it[2])}s", rules)
    (folder / "alerts.yml").write_text(rules)
    config = (DEPLOY / "prometheus.yml").read_text().replace("15s", "500ms")
    (folder / "prometheus.yml").write_text(
        config.replace('["127.0.0.1:7400"]', json.dumps(targets))
    )
    flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/tsdb"]
    with open(net.logs / "prometheus.log", "w") as log:
        net.sandbox.spawn(prometheus, *flags, "--web.listen-address=127.0.0.1:9090", stderr=log)

    end = time.monotonic() + 35
    while time.monotonic() < end:
        net[0].offer(net.next_turn(net[0]), block(), wait="dispersed")

    def ask(query):
        with urllib.request.urlopen(f"http://127.0.0.1:9090/api/v1/query?query={query}") as reply:
            return [it["metric"] for it in json.load(reply)["data"]["result"]]

    until(lambda: len(ask("swell_ready")) == len(targets), 5, "Prometheus scrapes too few nodes")
    firing = {
        (it["alertname"], it["instance"]) for it in ask("ALERTS") if it["alertstate"] == "firing"
    }
    print(targets, firing)
    assert {name for name, _ in firing} <= {"SwellDuplicateKey"}


MANUAL = Path(__file__).parents[3] / "docs/operating.md"
NEEDED = "proxy_request_buffering off; proxy_http_version 1.1;"


@pytest.mark.bug("O52")
@pytest.mark.nightly
def test_slices_leave_before_the_end_of_a_block_that_comes_through_nginx(network, trigger):
    require(shutil.which("nginx"), "install nginx")
    net = network(4, "--told-slots", "--schedule", 0).start()
    net.advance(1)
    node, folder = net.wait_ready()[0], net.folder
    is_documented = re.search("proxy_request_buffering", MANUAL.read_text())
    settings = "client_max_body_size 0;" + (NEEDED if is_documented or not trigger else "")
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    (folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {folder}/nginx.pid; error_log /dev/null; events {{}}
        http {{ access_log off; {" ".join(f"{it}_temp_path {folder}/nginx;" for it in kinds)}
            server {{ listen 127.0.0.1:8080; {settings}
                location / {{ proxy_pass http://127.0.0.1:{node.port}; }} }} }}""")
    net.sandbox.spawn("nginx", "-e", "stderr", "-c", folder / "nginx.conf")
    time.sleep(0.5)
    node.connect = lambda seconds: http.client.HTTPConnection("127.0.0.1", 8080, timeout=seconds)
    stream = node.open_stream(1).write(block(600_000))
    time.sleep(1)
    early = net[1].read_stream(1, timeout_ms=2000).body
    require(stream.finish(), "the block is refused")
    assert len(early) > 1000, "no slice has reached a peer 3 s after its bytes were written"
