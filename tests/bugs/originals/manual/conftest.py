"""A real Prometheus with the shipped rules, in which each minute is two seconds."""

import json
import re
import urllib.request
from pathlib import Path

import pytest

DEPLOY = Path(__file__).parents[4] / "deploy"


@pytest.fixture
def prometheus():
    def watch(net, is_hastened=True):
        """Returns a function that gives the firing alerts, as names and nodes' numbers."""
        folder, targets = net.sandbox.folder, [f"127.0.0.1:{node.port}" for node in net.nodes]
        rules = (DEPLOY / "alerts.yml").read_text()
        config = (DEPLOY / "prometheus.yml").read_text()
        if is_hastened:
            rules = re.sub(r"(\[|for: )(\d+)m", lambda it: f"{it[1]}{2 * int(it[2])}s", rules)
            config = config.replace("15s", "500ms")
        (folder / "alerts.yml").write_text(rules)
        config = config.replace('["127.0.0.1:7400"]', json.dumps(targets))
        (folder / "prometheus.yml").write_text(config)
        flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/tsdb"]
        with open(net.logs / "prometheus.log", "w") as log:
            net.sandbox.spawn(
                "prometheus", *flags, "--web.listen-address=127.0.0.1:9090", stderr=log
            )

        def firing():
            with urllib.request.urlopen("http://127.0.0.1:9090/api/v1/alerts") as reply:
                alerts = json.load(reply)["data"]["alerts"]
            labels = [it["labels"] for it in alerts if it["state"] == "firing"]
            return {(it["alertname"], targets.index(it["instance"])) for it in labels}

        return firing

    return watch
