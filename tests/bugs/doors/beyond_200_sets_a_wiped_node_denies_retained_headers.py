"""A chain tells its slots faster than `slot_ms`, with the default retention of ten minutes, and
gives a set for every other slot. After 230 sets a disk is replaced, and its node is given the sets
of the last 100 slots. It is ready and reports no fault. For a block that was certified under a
minute before, it denies the header, lists an empty slot, and tells a reader `abandoned`.

Promise: a list and a header are 503, and not 404, while a set is lacking (U12, U16). The retention
is still ten minutes on a fast chain (U7). A wipe never costs a right answer (B12, B13).

Cause: peers name only their last 200 sets (`MAX_WITH_OUTRUN` in types/src/membership.rs), though
they list older blocks. `lacked_past` begins at the first that is named, so the node judges earlier
slots by its roster's first set.

With --control there are 150 sets.
"""

import time

from steps import Network, certify, conclude, give, new_set, walk


def trial(has_trigger):
    last = 10 + 2 * (230 if has_trigger else 150)
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        stakes, sets = dict.fromkeys(net.validators, 1), []
        for slot in range(2, last + 1, 2):
            sets.append(new_set(net, slot + 8, stakes, schedule=[1]))
            give(net, net.validators, sets[-1])
            walk(net, [slot - 1, slot], pause=0.03)
            if slot == 20:
                root, _ = certify(net, 1, slot)
        net.stop(3)
        net.wipe(3)
        net.start(3)
        net.reach(last)
        give(net, [3], *sets[-60:])
        net.ready(3)
        time.sleep(5)
        assert net.header(0, root) == 20
        said = [net.header(3, root), net.listed(3, 20), net.read(3, 20)]
        print(f"fault {net.status(3)['store']['fault']}; header, list and reader: {said}")
        return not any(it in ("missing", [], "abandoned") for it in said)


conclude(trial)
