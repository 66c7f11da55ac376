"""A call that is kept and not polled must hold nobody up, on any Tokio runtime. runtimes.rs has the
case."""

import subprocess
import sys
import tempfile

from chains import client_program, conclude


def trial(has_trigger):
    program = client_program("runtimes")
    with tempfile.TemporaryDirectory() as folder:
        said = subprocess.run(
            [program, folder, *sys.argv[1:]],
            stdout=subprocess.PIPE,
            text=True,
            check=True,
            timeout=90,
        ).stdout
    print("the other thread's supply:", said.strip())
    return said.startswith("returned")


conclude(trial)
