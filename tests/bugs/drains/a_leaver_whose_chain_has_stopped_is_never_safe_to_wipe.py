"""A validator leaves in slot 20, and its chain stops. Its node stays up for the retention.

Nearly three retentions later all its blocks have expired, and its drain never ends.

Promise: U94, U144.
Cause: a debt ends by the peers' slots (`is_term_over`), and the peers stop admitting the leaver
just as its last block expires. So it never hears of that slot, and nobody can confirm the block.

In the control its chain goes on telling it the slots.
"""

from rig import Network, conclude, drains, walk


def trial(has_trigger):
    flags = "--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100
    with Network(5, *flags) as net:
        net.start_all()
        net.reach(1)
        net.change_roster("--remove", net.keys[4], "--at-slot", 20)
        walk(net, range(2, 20))
        root = net.publish(0, 19, b"the last block of the first set")
        walk(net, range(20, 23))
        walk(net, range(23, 300), range(4) if has_trigger else None)
        assert net.get(0, root) == "expired"
        return drains(net, 4, 40)


conclude(trial)
