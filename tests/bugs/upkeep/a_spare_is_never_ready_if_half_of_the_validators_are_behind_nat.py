"""A spare that has taken over is never ready if half of the validators are behind NAT.

Three of six validators have addresses, as the manual allows. One of those has a spare, and stops
cleanly. Nothing else fails. The spare takes over, and its blocks get certificates. But `/readyz`
says for good that it is "fetching the custody that it lacks", and `/header` says "catching_up". If
the first host returns, it stands by. So a chain that publishes "at the one that is ready" loses
all of this validator's turns, and the spare cannot be drained either.

Promise: U111, "When the active node dies the spare takes over, and fetches its custody"; P101 and
U154. The manual calls an address for the spare optional.
Cause: those behind NAT cannot reach the spare, so it links to half of the stake and reads no
quorum's lists. `relies_on_links` (custody/src/keeper/repairing/knowledge.rs) lets a node rely on
its peers' lists only if its own entry has no address (`Membership::is_out_of_reach`), and
`has_sure_lists` needs over a third. The validators behind NAT, with the same two links, are ready.

In the control only two are behind NAT.
"""

import time

from upkeep import Network, conclude, fill, until


def trial(has_trigger):
    with Network(6, "--told-slots", "--schedule", 0, "--slot-ms", 500) as net:
        for node in (3, 4, 5) if has_trigger else (4, 5):
            net.hide(node)
        net.start_all()
        fill(net, range(1, 4))
        spare = net.spare(0)
        net.start(spare)
        until(lambda: net.status(spare)["standby"], 20, "the spare does not stand by")
        time.sleep(7)
        net.stop(0)
        for slot in range(4, 124):
            net.reach(slot)
            time.sleep(net.slot_s)
            if net.is_ready(spare):
                return True
        print("the others are ready:", [net.is_ready(node) for node in range(1, 6)])
        print("after a minute the spare says", net.call(spare, "/readyz"))
        return False


conclude(trial)
