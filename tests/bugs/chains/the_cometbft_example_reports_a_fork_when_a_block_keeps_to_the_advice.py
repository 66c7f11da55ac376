"""The demonstration of examples/cometbft, on links that have a backlog. A proposer shortens its
payload, as Swell advises. The run then fails with "validator N differs from the others", though all
have executed the same bytes.

The control has a pause between heights that leaves no backlog."""

import glob
import os

from chains import SWELL, Processes, comet_program, conclude

SCENARIO = """[validators]
count = 4
classes = [{ name = "slow", share = 0.5, mbps = 20 }, { name = "rest", mbps = 200 }]
"""


def trial(has_trigger):
    program, run = comet_program(), Processes()
    run.begin()
    with run:
        with open(f"{run.scratch}/network.toml", "w") as file:
            file.write(SCENARIO)
        flags = [
            "-scenario",
            f"{run.scratch}/network.toml",
            "-away",
            "0s",
            "-heights",
            60 if has_trigger else 4,
            "-pause",
            "100ms" if has_trigger else "5s",
        ]
        process = run.spawn(
            [program, "-swell", SWELL, *flags],
            os.devnull,
            f"{run.scratch}/said",
            env=os.environ | {"TMPDIR": run.scratch},
        )
        process.wait(170)
        said = open(f"{run.scratch}/said").read()
        print(said.splitlines()[-1])
        if "differs from the others" not in said:
            assert process.returncode == 0, said
            return True
        payloads = {}
        for path in glob.glob(f"{run.scratch}/swell-cometbft-*/*/archive/{'?' * 64}"):
            payload = open(path, "rb").read()
            payloads.setdefault(int.from_bytes(payload[:8], "big"), set()).add(payload)
        print(
            "the distinct payloads' lengths in all archives, at the last heights:",
            {h: [len(it) for it in payloads[h]] for h in sorted(payloads)[-3:]},
        )
        return False


conclude(trial)
