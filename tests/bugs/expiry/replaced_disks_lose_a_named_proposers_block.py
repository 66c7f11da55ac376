"""The chain names its proposers. Of stakes 30, 45 and 25, the last is offline. Disks are replaced
one at a time, each once the node before is ready again.

The first node copies a certified block, but no longer lists it. So the second is ready without it,
and the third replacement loses it. With `--nat` there are six equal stakes, of which three are
behind NAT and one is offline. With `--control` nobody is offline."""

import sys
import time

from slots import Network, conclude, hide, replace_disk, run_chain

OFFLINE = 2


def trial(has_trigger):
    stakes, hidden, order = [30, 45, 25], [], [1, 0, 1]
    if "--nat" in sys.argv:
        stakes, hidden, order = [1] * 6, [3, 4, 5], [5, 4, 3, 1, 0, 5, 4, 3]
    with Network(len(stakes), "--told-slots", "--told-proposers", stakes=stakes) as net:
        hide(net, hidden)
        net.start_all()
        up = list(net.nodes)
        if has_trigger:
            net.kill(up.pop(OFFLINE))
        root = run_chain(net, range(1, 15), up, [0])[3]
        for node in order:
            replace_disk(net, node, 14, [0])
            time.sleep(3)
            print(f"node {node} is ready again; chunks:", [net.custody(it, root) for it in up])
        block = net.get(0, root, 12000)
        print("a get says", "available" if isinstance(block, bytes) else block)
        return isinstance(block, bytes)


conclude(trial)
