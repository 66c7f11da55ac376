"""A node that is late with an epoch takes a copy that has a mistyped key, and keeps it for good.

Promise: a new set is refused if an entry has an invalid Ed25519 key (CHANGELOG.md).

Node 0 reloads only after the others have begun the epoch. Digits of one key in its copy are wrong,
so that it is no key. It is then given the true file. In the control it gets both in time.

Cause: `has_missed_set` waives the check of entries for any set of that first slot, and not only
for the one that the peers use.
"""

import time

from tools import Cluster, change, conclude, reload, until, wait


def trial(has_trigger):
    with Cluster(4, "--told-slots") as net:
        lines = net.roster.read_text().splitlines(keepends=True)
        net.roster.write_text("".join(it for it in lines if not it.startswith("bls")))
        net.start_all()
        net.advance(1)
        change(net, "--at-slot", 5)
        for node in 1, 2, 3:
            assert "reloaded the roster" in reload(net, node)
        if has_trigger:
            net.advance(5)
            until(lambda: not net.is_ready(0), 20, "node 0 is not outvoted")
            time.sleep(2)

        def is_no_key(key):
            return net.call(1, "/v1/validators/check", {"key": key, "stake": 1})[0] != 204

        assert not is_no_key(net.keys[3])
        typo = next(filter(is_no_key, (f"{it:02x}{net.keys[3][2:]}" for it in range(256))))
        true = net.roster.read_text()
        for text in typo.join(true.rsplit(net.keys[3], 1)), true:
            net.roster.write_text(text)
            print(reload(net, 0))
        net.advance(6)
        return wait(lambda: net.is_ready(0), 15)


conclude(trial)
