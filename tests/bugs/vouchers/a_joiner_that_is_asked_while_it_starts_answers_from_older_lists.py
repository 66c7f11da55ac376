"""A validator of a coming set is restarted while one of the current four is down. A block
is certified, and then the joiner is asked for its header. It holds the call until it is
ready, and answers that there is none. A slot's list does the same.
The script tries up to twelve times.

Promise: a node that may have missed a header says "ask again" (P8).

Cause: `Keeper::needs_check` (custody/src/keeper/repairing/knowledge.rs) is false while the node is
not in touch, so `ask_about_headers` (node/src/handle/slots.rs) begins no check. Its retries then
answer from lists that were read before the question.

With --control the joiner is asked only once it has been up for four seconds."""

import time

from questions import ask, certify, crowd, is_denial


def trial(has_trigger):
    epochs = [(0, range(4), [0]), (900, range(5), [0])]
    with crowd.Network(5, "--slot-ms", 100, epochs=epochs) as net:
        net.start(*net.nodes)
        net.ready(range(4))
        net.kill(3)
        for attempt in range(12 if has_trigger else 4):
            net.kill(4)
            net.start(4)
            time.sleep(0.15 * attempt if has_trigger else 4)
            slot, root = certify(net, 0)
            crowd.say(f"of the certified block of slot {slot}:", seen := ask(net, 4, slot, root))
            if is_denial(seen):
                return False
        return True


crowd.conclude(trial)
