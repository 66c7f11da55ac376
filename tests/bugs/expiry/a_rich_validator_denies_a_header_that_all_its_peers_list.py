"""The chain names its proposers. The disk of a validator with 70% of the stake is replaced while
one with 10% is offline.

It takes a certified block back from the other two. But it gives an empty list for the slot, and
calls the block abandoned and its header missing. With `--control` nobody is offline."""

import time

from slots import Network, answers, conclude, replace_disk, run_chain, says_there_was_none


def trial(has_trigger):
    with Network(4, "--told-slots", "--told-proposers", stakes=[10, 10, 10, 70]) as net:
        net.start_all()
        root = run_chain(net, range(1, 15), net.nodes, [0])[3]
        if has_trigger:
            net.kill(2)
        replace_disk(net, 3, 14, [0])
        time.sleep(10)
        said = answers(net, 3, 3, root)
        print(f"node 3 has {net.custody(3, root)} chunks:", said)
        return not says_there_was_none(said) and said["header"] != "missing"


conclude(trial)
