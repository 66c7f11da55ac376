"""examples/cometbft, past its first epoch. One operator follows "Replace a disk" to the letter:
drain, stop, empty, start, wait until ready. The application never gives the sets again, so the node
stays unready and loses every turn.

The control drains, cancels and restarts, and keeps the disk."""

import shutil
import signal
import subprocess

from chains import SWELL, Comet, conclude, until, wait


def trial(has_trigger):
    with Comet(4, "-mb", 0.02, "-pause", "100ms") as net:
        net.start(*net.nodes)
        until(lambda: min(net.heights()) >= 102, 120, "the chain is too slow")

        def swell(*words):
            return subprocess.run(
                [SWELL, *words, "--config", net.config(3)], capture_output=True
            ).returncode

        assert swell("drain", "--timeout", "40") == 0, "the drain failed"
        if not has_trigger:
            assert swell("drain", "--cancel") == 0
        net.stop(net.sidecar[3], signal.SIGTERM)
        if has_trigger:
            shutil.rmtree(net.disk(3))
        net.start_sidecar(3)
        height = net.height(3)
        is_ready = wait(lambda: net.call(3, "/readyz")[0] == 200, 45)
        until(lambda: net.height(3) >= height + 8, 45, "the chain has stopped")
        print(
            f"{net.height(3) - height} heights after the start, /readyz gives"
            f" {net.call(3, '/readyz')}"
        )
        print("its turns that failed:", net.log(3).count("the proposal is empty"))
        return is_ready


conclude(trial)
