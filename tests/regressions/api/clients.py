"""The shipped clients, for the cases that are about them. Their calls are not in the record."""

import importlib
import subprocess
import sys

from rig import require
from rig.builds import REPOSITORY

sys.path.append(str(REPOSITORY / "clients/python"))
swell_client = importlib.import_module("swell_client")
Refused = swell_client.Refused


def python_client(node, **options):
    return swell_client.Swell(f"127.0.0.1:{node.port}", node.home / "token", **options)


def go_program(net, imports, body):
    """Builds a program that uses clients/go. Its `main` begins with `node` and `mode`, which are
    what `run_go` is given, and with `ctx`, which has no deadline."""
    project = net.sandbox.folder / "go"
    project.mkdir()
    names = "; ".join(f'"{it}"' for it in {"context", "os", "swell", *imports.split()})
    (project / "main.go").write_text(f"""package main
import ({names})
func main() {{
    node, _ := swell.Open(os.Args[1], os.Args[2], "")
    ctx, mode := context.Background(), os.Args[3]
    _ = mode
    {body}
}}""")
    replaced = f"replace swell => {REPOSITORY / 'clients/go'}"
    (project / "go.mod").write_text(f"module program\ngo 1.24\nrequire swell v0.0.0\n{replaced}\n")
    require(subprocess.run(["go", "build", "."], cwd=project).returncode == 0, "it does not build")
    return project / "program"


def run_go(program, node, mode="", *more, port=None, **options):
    api = f"127.0.0.1:{port or node.port}"
    return node.sandbox.spawn(program, api, node.home / "token", mode, *more, **options)
