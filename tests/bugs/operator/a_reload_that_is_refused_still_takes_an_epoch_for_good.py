"""Nodes have taken an epoch for slot 50. One is then given a file in which that epoch differs, and
which has another at slot 30. Its log says that the roster was not reloaded. Yet it has taken the
epoch of slot 30, and keeps it when the right file is back, even after a restart. From slot 30 on it
is outvoted. In the control the wrong file's other epoch is at slot 70."""

import shutil
import signal
import subprocess
import time

from operators import SWELL, Network, conclude, until


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        wrong, extra = (
            shutil.copy(net.roster, f"{net.folder}/wrong.toml"),
            30 if has_trigger else 70,
        )
        for slot in sorted([50, extra]):
            subprocess.run(
                [SWELL, "roster", "change", wrong, "--at-slot", str(slot)],
                check=True,
                capture_output=True,
            )
        net.change_roster("--at-slot", 50)

        def epochs(node):
            return [epoch["first_slot"] for epoch in net.status(node)["roster"]["epochs"]]

        until(
            lambda: all(epochs(node) == [0, 50] for node in net.nodes),
            10,
            "the epoch was not taken",
        )
        right = shutil.copy(net.roster, f"{net.folder}/right.toml")
        shutil.copy(wrong, net.roster)
        net.process[3].send_signal(signal.SIGHUP)
        time.sleep(3)
        print(net.log(3).splitlines()[-1])
        shutil.copy(right, net.roster)
        net.stop(3)
        net.start(3)
        net.advance(extra + 1)
        time.sleep(6)
        print(
            f"its epochs begin at {epochs(3)}; /readyz in slot {extra + 1}:",
            *net.call(3, "/readyz"),
        )
        return extra not in epochs(3)


conclude(trial)
