"""Node 3 is down while a certified block expires and is deleted. Then all start again with a longer
retention.

Node 3 gives an empty list for that block's slot, and calls the block abandoned. Its peers say
`expired`. With `--control` it is not down."""

import signal
import time

from slots import Network, answers, conclude, run_chain, says_there_was_none


def trial(has_trigger):
    flags = "--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100
    with Network(4, *flags) as net:
        net.start_all()
        up = list(net.nodes)
        run_chain(net, range(1, 10), up)
        if has_trigger:
            net.kill(up.pop(), signal.SIGTERM)
        root = run_chain(net, range(10, 200), up)[20]
        time.sleep(16)
        net.each(lambda node: net.kill(node, signal.SIGTERM), up)
        text = open(net.roster).read()
        open(net.roster, "w").write(text.replace("retained_slots = 100", "retained_slots = 1000"))
        net.each(net.start)
        net.each(lambda node: net.tell(node, 199))
        net.ready(net.nodes)
        time.sleep(5)
        said = answers(net, 3, 20, root)
        print("node 3:", said, "\nnode 2:", answers(net, 2, 20, root))
        return not says_there_was_none(said)


conclude(trial)
