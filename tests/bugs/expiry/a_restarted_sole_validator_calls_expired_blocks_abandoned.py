"""A set has one validator, whose chain tells the slots. It restarts after a block has expired.

Until it is told a slot, it is ready, gives an empty list for that block's slot, and calls the block
abandoned. With `--control` it is told the slot at once."""

import signal
import time

from slots import Network, answers, conclude, run_chain, says_there_was_none


def trial(has_trigger):
    flags = "--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100
    with Network(1, *flags) as net:
        net.start_all()
        root = run_chain(net, range(1, 200), net.nodes, query="")[20]
        time.sleep(16)
        before = answers(net, 0, 20, root)
        assert before["list"] == "expired", before
        net.kill(0, signal.SIGTERM)
        net.start_all()
        if not has_trigger:
            net.tell(0, 199)
        time.sleep(6)
        said = answers(net, 0, 20, root)
        print("before the restart:", before, "\nafter it:", said)
        return not says_there_was_none(said)


conclude(trial)
