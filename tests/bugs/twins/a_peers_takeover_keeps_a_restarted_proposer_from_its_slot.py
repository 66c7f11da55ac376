"""Three of four validators are up, on a chain that tells its slots and waits for each block.
Validator 1 dies and its spare takes over. The chain goes on for three certified blocks.

Validator 0 is then restarted cleanly, with its disk, in its own slot. It is ready, names that slot
as its next turn, and refuses it for good. The spare has seen every block since its takeover, but
its answers do not count until six slots have passed.

With --control validator 1 does not die."""

import os
import signal

from pairs import Network, conclude, insist, start_spare


def trial(has_trigger):
    with Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(1)
        net.ready(net.nodes)
        net.publish(0, 1, os.urandom(20_000))
        spare = start_spare(net, 1, 1)
        up = [0, 2, spare] + [1] * (not has_trigger)
        if has_trigger:
            net.kill(1)
            net.ready([spare])
        net.kill(3)
        for slot in (2, 3, 4):
            net.advance(slot, up)
            net.publish(0, slot, os.urandom(20_000))
        net.kill(0, signal.SIGTERM)
        net.start(0)
        net.advance(5, up)
        return insist(net, 0, 5, 45)


conclude(trial)
