#!/usr/bin/env python3
"""A validator of examples/cometbft is far behind, and goes through the old heights in consensus. At
each height that was its turn it stalls for 5 s. The chain loses about as much at each of its
present turns, so it hardly gains: 576 heights behind, it gained 16 in 76 s.

Here its disk is replaced, all but its keys and its signer's state. A validator of seven whose
sidecar was down for 130 heights did the same, since a payload took longer than the pause.

Promise (examples/cometbft/README.md): a validator that was away catches up. CHANGELOG.md: the
example "gets through full or replaced disks".

Cause: CometBFT calls `PrepareProposal` for the old height. `propose` in sidecar.go publishes in
that slot, the node says 503 `catching_up` since its peers are far beyond it, and the client repeats
the call until `patience` is over. Consensus is blocked meanwhile.

With --control the validator is only 12 heights behind, which is within Swell's leeway.

It needs Go, or the example's program in COMET.
"""

import shutil
import time

import cluster
import comet


def trial(has_trigger):
    with comet.Comet(4, "-mb", 0.01, "-pause", "100ms") as net:
        net.start(*net.validators)
        height = 100 if has_trigger else 12
        cluster.until(lambda: min(net.heights()) >= height, 180, "the chain is too slow")
        comet.stop(net.chain[1])
        comet.stop(net.sidecar[1])
        home = net.homes[1]
        databases = [path for path in (home / "data").iterdir() if path.is_dir()]
        for folder in [*databases, home / "archive", home / "swell/data"]:
            shutil.rmtree(folder)
        for name in ("state.json", "answers.json", "news"):
            (home / name).unlink()
        net.start(1)
        began, before = time.monotonic(), net.heights()
        has_caught_up = cluster.wait(lambda: net.height(1) >= net.height(0), 60)
        stalls = net.log(1).count("will be rejected: context deadline exceeded")
        print(f"in {time.monotonic() - began:.0f} s, from {before} to {net.heights()}")
        print(f"{stalls} of its proposals waited until their deadline")
        assert has_caught_up or stalls >= 5, "it is slow for another reason"
        return has_caught_up


cluster.conclude(trial)
