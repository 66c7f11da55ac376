"""`swell drain` never succeeds at a spare, even one that has confirmed nothing.

So the manual's steps for replacing a disk cannot be followed there. The error sends the operator
to check the peers, and does not mention the standby.

Promise: U144, "`swell drain` exits with 0 once the disk may be wiped".
Cause: `Keeper::is_safe_to_wipe` (custody/src/keeper/handover.rs) needs the start's round of lists
to be over. A process on standby has no links, so `end_round` begins the wait again for ever.

In the control the first node is stopped, and the spare has taken over.
"""

from network import Network, conclude, until


def trial(has_trigger):
    with Network(4, "--slot-ms", 500) as net:
        net.start_all()
        spare = net.spare(0)
        net.start(spare)
        until(lambda: net.status(spare)["standby"], 20, "the spare does not stand by")
        if not has_trigger:
            net.stop(0)
            net.ready(spare)
        code, said = net.swell(spare, "drain", "--timeout", 45)
        print(f"swell drain exits with {code}: {said}")
        return code == 0


conclude(trial)
