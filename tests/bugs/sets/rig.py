"""The network of ../signing, with followers."""

import os
import re
import subprocess
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "signing"))
from nodes import PORT, SWELL, Network, conclude, cut, happens, heal, until, word  # noqa: E402, F401


def add_follower(net, upstreams):
    """Gives its number. Its upstreams need `--other-followers`."""
    node = len(net.homes)
    home = f"{net.folder}/follower-{node}"
    keys = ",".join(net.keys[upstream] for upstream in upstreams)
    subprocess.run(
        [SWELL, "join", "--out", home, "--follow", keys], check=True, capture_output=True
    )
    text = re.sub(r"(?m)^(api|listen|roster) =.*\n", "", open(f"{home}/config.toml").read())
    address = f"127.0.0.1:{PORT + node}"
    with open(f"{home}/config.toml", "w") as config:
        config.write(f'api = "{address}"\nlisten = "{address}"\nroster = "{net.roster}"\n{text}')
    net.homes.append(home)
    return node


def denies(net, node, published):
    """Whether a node calls a true certificate forged, or says that its block has no header."""
    verdict = word(*net.call(node, "/v1/certificates/verify", published["certificate"]))
    header = word(*net.call(node, f"/v1/blocks/{published['root']}/header"))
    print(f"node {node}: ready {net.is_ready(node)}, verify: {verdict}, /header: {header}")
    return "422" in verdict or "404" in header
