"""examples/cometbft. One sidecar's disk is full as an epoch begins, and its validator is paused for
3 s. FinalizeBlock then returns the sidecar's 507, so CometBFT ends its consensus. The process stays
up, and executes nothing more, also after the disk has room again.

The control has the pause, and no full disk."""

import resource
import signal
import time

from chains import Comet, conclude, until, wait


def trial(has_trigger):
    # Validator 3 has few turns, so that its failed rounds take little time.
    with Comet(4, "-mb", 0.02, "-pause", "100ms", powers=[10, 10, 10, 1]) as net:
        # Python ignores SIGXFSZ and the node inherits that, so a limit on a file's size acts as a
        # full disk.
        def limit(size):
            return resource.prlimit(
                net.sidecar[3].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY)
            )

        net.start(*net.nodes)
        until(lambda: net.height(3) >= 90, 120, "the chain is too slow")
        if has_trigger:
            limit(1)
        until(lambda: net.height(3) >= 102, 60, "the chain is too slow")
        net.comet[3].send_signal(signal.SIGSTOP)
        time.sleep(3)
        until(lambda: net.height(0) >= net.height(3) + 8, 30, "the chain is too slow")
        net.comet[3].send_signal(signal.SIGCONT)
        time.sleep(8)
        limit(resource.RLIM_INFINITY)
        height = net.height(0)
        has_caught_up = wait(lambda: net.height(3) > height, 40)
        print("heights:", net.heights(), "; validator 3's exit code:", net.comet[3].poll())
        print(
            *[
                line[:230]
                for line in net.log(3).splitlines()
                if "CONSENSUS FAILURE" in line or line.startswith("panic")
            ]
        )
        return has_caught_up


conclude(trial)
