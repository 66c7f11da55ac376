"""TLS, the checkout's Python client and a capped link, for the reproductions beside this file."""

import os
import subprocess
import sys

from nodes import PORT, SWELL

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("clients/python"))
from swell_client import Refused, Swell  # noqa: E402, F401

TLS_PORT = PORT + 500


def openssl(folder, *words):
    subprocess.run(["openssl", *words], cwd=folder, check=True, capture_output=True)


def tls_flags(folder):
    """Makes the certificate of docs/operating.md. Gives the flags that serve it."""
    openssl(
        folder,
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-noenc",
        "-days",
        "3650",
        "-subj",
        "/CN=swell",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
        "-keyout",
        "tls.key",
        "-out",
        "tls.crt",
    )
    return [
        "--api-tls",
        f"127.0.0.1:{TLS_PORT}",
        "--tls-cert-file",
        f"{folder}/tls.crt",
        "--tls-key-file",
        f"{folder}/tls.key",
    ]


def cap_tls_link(mbps):
    """Caps each direction of the TLS port alone, as the link between a chain and its sentry."""
    for line in [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {mbps}mbit burst 256k quantum 60000",
        f"class add dev lo parent 1: classid 1:2 htb rate {mbps}mbit burst 256k quantum 60000",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {TLS_PORT} 0xffff flowid 1:1",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {TLS_PORT} 0xffff flowid 1:2",
    ]:
        subprocess.run(["tc", *line.split()], check=True)


def tls_link_bytes():
    text = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True).stdout
    return sum(
        int(line.split()[1]) for line in text.splitlines() if line.strip().startswith("Sent")
    )


def cli(net, node, *words, seconds=40, **options):
    """Runs a client command at a node."""
    command = [SWELL, *map(str, words), "--config", f"{net.homes[node]}/config.toml"]
    return subprocess.run(command, capture_output=True, timeout=seconds, **options)
