"""The chain tells the slots, and sets `retained_slots`. Node 3 alone is told slot 5,000 in slot 4.

It stays ready. For each block that its peers then certify, it gives an empty list, and calls the
stream abandoned and the header missing. With `--control` it is told the true slots."""

import time

from slots import Network, answers, conclude, run_chain, says_there_was_none


def trial(has_trigger):
    flags = "--told-slots", "--schedule", 0, "--slot-ms", 1000, "--retained-slots", 100
    with Network(4, *flags) as net:
        net.start_all()
        run_chain(net, range(1, 5), net.nodes)
        if has_trigger:
            net.tell(3, 5000)
        root = run_chain(net, range(5, 10), [0, 1, 2] if has_trigger else net.nodes)[7]
        time.sleep(12)
        said = answers(net, 3, 7, root)
        print(f"node 3: ready {net.is_ready(3)},", said)
        return not says_there_was_none(said) and not {"expired", "missing"} & set(said.values())


conclude(trial)
