"""A validator of examples/cometbft exits if a peer wants the damaged payload that it is replaying.

Promise: the application replays from its archive, "and fetches one again if its file is damaged".
`FinalizeBlock` "gets the payload, however long that takes" (examples/cometbft/README.md).

Two validators replay the chain, and their archives have the same old files damaged, as after a
restore from one bad copy. The other two have sound ones. Different files of nearby heights do too,
since a validator fetches twelve ahead. In the control both replay, and only one has damaged files.

Cause: `settle` waits for the payload, and the peer's `wanted` event starts `repair` for the same
root. Both gets end together, and both call `archive.keep`. `writeWhole` in app.go always writes
PATH.new, so the second rename fails, and `settle` returns that error to CometBFT. Only `repair`
takes the lock `repairing`.

It needs Go, or the example's program in COMET.
"""

import time

from cluster import conclude, until, wait
from comet import Comet, stop


def trial(has_trigger):
    with Comet(4, "-mb", 0.1, "-pause", "100ms", "-retained", 100) as net:
        net.start(*net.validators)
        until(lambda: min(net.heights()) >= 170, 180, "the chain is too slow")
        sums = sorted((net.homes[0] / "archive").glob("*.sum"), key=lambda it: it.stat().st_mtime)
        expired = [path.stem for path in sums[:60]]
        damaged = {2: expired if has_trigger else [], 3: expired}
        for validator, names in damaged.items():
            stop(net.chain[validator])
            (net.homes[validator] / "state.json").unlink()
            for name in names:
                (net.homes[validator] / "archive" / name).write_bytes(b"damaged")
        time.sleep(1)
        height = max(net.heights())
        for validator in damaged:
            net.start_chain(validator)

        def exited():
            return [it for it in damaged if net.chain[it].poll() is not None]

        assert wait(lambda: exited() or min(net.heights()) > height + 5, 120), "the chain stands"
        for validator in exited():
            print(f"validator {validator} has exited:", net.log(validator).splitlines()[-1])
        return not exited()


conclude(trial)
