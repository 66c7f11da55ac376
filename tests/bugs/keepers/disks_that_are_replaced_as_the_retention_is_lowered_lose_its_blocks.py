"""A block is certified under a retention of 1,000. In slot 150 the operators move to new hosts,
two at a time, with empty disks and a retention of 100. The second pair waits until the first is
ready. The block is then on no disk.

Promise: P103, U98, and "a block stays owed for the retention under which it was confirmed".
Cause: only a prolonged claim stated its retention, so the first pair cut its peers' terms.

In the control the new hosts have the same retention.
"""

from steps import certify, conclude, gives, restart, told, walk


def trial(has_trigger):
    with told(4, 1000, slot_ms=50) as net:
        net.start_all()
        _, root = certify(net, range(1, 10))
        walk(net, range(10, 150))
        for nth, pair in enumerate([(0, 1), (2, 3)]):
            restart(net, pair, 100 if has_trigger else 1000, wiped=pair)
            walk(net, range(150 + 100 * nth, 250 + 100 * nth))
            net.ready(*pair)
        print("chunks at each node:", [net.custody(it, root) for it in net.validators])
        return gives(net, 0, root)


conclude(trial)
