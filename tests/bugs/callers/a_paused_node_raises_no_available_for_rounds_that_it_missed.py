"""A validator's host is paused for twelve heights of a chain with rounds.

Its chain then goes on with the current round, as docs/embedding.md allows. The node fetches, lists
and holds all twelve blocks. But the three just beyond its live slots raise no `announced`,
`available` or `custody`, and there is no `lagged`. They raise only a `verdict` with no slot, which
promises `available` once a header comes.

`Keeper::judge` takes a header that is ahead of the live slots as an accepted copy, and no copy
passes through `Keeper::accept`. In the control the node is not paused.
"""

import signal

from callers import Cluster, ask, certify, conclude, events, wait


def trial(has_trigger):
    with Cluster(4, "--rounds-per-height", 10, "--slot-ms", 1000) as net:
        net.start_all()
        seen, roots = events(net, 3), {}
        for height in range(1, 24):
            is_paused = has_trigger and 4 <= height < 16
            net.process[3].send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
            roots[10 * height] = certify(net, 10 * height, range(3 if is_paused else 4))

        def silent():
            assert all(event["type"] != "lagged" for event in seen)
            return sorted(roots.keys() - {it["slot"] for it in seen if it["type"] == "available"})

        wait(lambda: not silent(), 15)
        for slot in silent():
            ask(net, 3, slot, roots[slot])
            print("its events:", [it["type"] for it in seen if it.get("root") == roots[slot]])
        return not silent()


conclude(trial)
