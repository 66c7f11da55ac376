"""Stakes are 10, 20, 20, 25 and 25. While the last two are down, the first three certify a block.
Then the first two (30%) are cut off, the third (20%) loses its disk, and the last two return. All
three rightly say "ask again". The third is then restarted, and all three deny the block: the root
has no header, the slot's list is empty, and the nodes are ready.

Promise: restarting a node never costs a right answer, and a node with an empty disk catches up
before it answers (P8).

Cause: `Doubts::new` (custody/src/keeper/repairing/doubts.rs) takes `emptied_in` from
`Config::has_run`. Nothing on the disk says that it has yet to recover, so its second process
counts as one that has forgotten nothing.

With --control there is no second start."""

import signal
import time

from questions import ask, certify, crowd, is_denial


def trial(has_trigger):
    with crowd.Network(5, "--slot-ms", 1000, stakes=[10, 20, 20, 25, 25], schedule=[0]) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        certify(net, 0)
        net.kill(3, 4)
        slot, root = certify(net, 0)
        crowd.split([0, 1])
        net.kill(2)
        net.wipe(2)
        net.start(2, 3, 4)
        time.sleep(8)
        assert not is_denial(ask(net, 3, slot, root)), "the block is denied already"
        if has_trigger:
            net.kill(2, how=signal.SIGTERM)
            net.start(2)
        time.sleep(12)
        seen = {it: ask(net, it, slot, root) | {"ready": net.is_ready(it)} for it in (2, 3, 4)}
        crowd.say(f"of the certified block of slot {slot}:", seen)
        return not any(map(is_denial, seen.values()))


crowd.conclude(trial)
