"""Four validators are behind NAT, and a member with no stake has the only address. Nothing fails.

None of the four becomes ready, or signs a block.

Promise: U33, P101, P44.
Cause: `Voters::of` (signing/src/grants/voters.rs) ranks stake above an address, so the voters are
validators that this one can never link to.

In the control the relay has a stake.
"""

from steps import Network, conclude, publishes, until


def trial(has_trigger):
    with Network(5, "--slot-ms", 300, stakes=[int(not has_trigger), 1, 1, 1, 1]) as net:
        for node in range(1, 5):
            net.hide(node)
        for node in net.validators:
            net.start(node)
        are_ready = until(lambda: all(map(net.is_ready, net.validators)), 40)
        print("ready:", [net.is_ready(node) for node in net.validators])
        return publishes(net, 4) and are_ready


conclude(trial)
