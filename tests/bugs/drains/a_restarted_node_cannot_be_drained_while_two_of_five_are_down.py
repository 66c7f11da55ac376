"""Two of five validators are down, and node 0 restarts with its disk.

The other two hold the third that a drain needs, and take its only block over. Yet the drain
does not succeed while the two stay down. At 2e02cc78 it took 4 s.

Promise: U94, U144. The manual names no such wait.
Cause: `is_safe_to_wipe` waits for the start's round of lists, which now needs a quorum.
`skips_round` (custody/src/keeper/handover.rs) excuses only a process that has ended a round.

In the control node 0 does not restart.
"""

from rig import Network, conclude, drains


def trial(has_trigger):
    with Network(5, "--slot-ms", 1000) as net:
        net.start_all()
        root = net.supply(0, b"sole copy")
        net.kill(3)
        net.kill(4)
        if has_trigger:
            net.stop(0)
            net.start(0)
        is_drained = drains(net, 0, 45)
        print("chunks at its peers:", [net.custody(node, root) for node in (1, 2)])
        return is_drained


conclude(trial)
