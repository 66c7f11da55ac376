"""After a lowered retention, a follower gives an empty list for a slot whose block it holds.

The chain names its proposers. A follower misses some slots, and one of its upstreams is down, so
it keeps their blocks and rightly says "ask again" of their lists. The retention is lowered from
1,000 to 100. Once those slots are 100 old, it lists no block for them, and calls the headers
missing. Its upstreams that are up still list them.

Promise: P24 and P60; B12.
Cause, by reading: `is_unjudged` (custody/src/keeper/repairing/disputes.rs) ends the doubt about an
unaccepted header by the present retention. The prolonged claim on its copy keeps the slot from
being expired (`is_slot_expired`), and is not listed.

The control leaves the retention as it is.
"""

import os
import time

from upkeep import Network, conclude, until


def fill_named(net, slots):
    for slot in slots:
        net.reach(slot)
        for node in net.process:
            net.call(node, f"/v1/slots/{slot}/proposer", {"key": net.keys[0]})
        root = net.publish(0, slot, os.urandom(2000))
        time.sleep(net.slot_s)
    return root


def trial(has_trigger):
    flags = ("--told-slots", "--told-proposers", "--slot-ms", 50, "--retained-slots", 1000)
    with Network(4, *flags) as net:
        net.start_all("--other-followers", 1)
        root = fill_named(net, range(1, 4))
        fill_named(net, range(4, 10))
        net.stop(3)
        follower = net.follower(*net.validators)
        net.start(follower)
        fill_named(net, range(10, 30))
        net.ready(follower)
        net.set("retained_slots", 100 if has_trigger else 1000)
        for node in list(net.process):
            net.stop(node)
            net.start(node, "--other-followers", 1)
        net.reach(29)
        net.ready(*net.process)
        fill_named(net, range(30, 150))
        listed, header = net.listed(follower, 3), net.header(follower, root)
        assert net.listed(1, 3) == [root]
        print(f"the follower's list is {listed}, and its header {header}")
        if listed in ([], "expired") or header == "missing":
            return False
        net.start(3, "--other-followers", 1)
        net.reach(149)
        return until(lambda: net.listed(follower, 3) == [root], 40)


conclude(trial)
