"""examples/cometbft, with its own 4 MB payloads. After two heights, the downlinks fall to 5 Mbps,
so a payload takes 7 s. Swell advises about 1 MB. The example ignores that unless there is a
backlog, and the backlog is over before each next round. Its wait of 5 s never grows. So every round
fails, unless a proposer happens to see a backlog.

The control restarts the sidecars in the same way, with 20 Mbps."""

import signal

from chains import Comet, conclude, until, wait


def trial(has_trigger):
    with Comet(4) as net:
        net.start(*net.nodes)
        until(lambda: min(net.heights()) >= 2, 60, "the chain is too slow")
        for v in net.nodes:
            net.stop(net.sidecar[v], signal.SIGTERM)
            net.start_sidecar(v, "--max-down-mbps", 5 if has_trigger else 20)
        height = max(net.heights())
        has_grown = wait(lambda: max(net.heights()) >= height + 3, 130)
        status = net.call(0, "/v1/status")[1]
        print(
            f"from height {height} to {net.heights()}; now in round {status['slot'] % 1000}, with"
            f" {status['advised_block_bytes']} bytes advised"
        )
        assert all(it.poll() is None for it in [*net.comet.values(), *net.sidecar.values()]), (
            "a process has ended"
        )
        return has_grown


conclude(trial)
