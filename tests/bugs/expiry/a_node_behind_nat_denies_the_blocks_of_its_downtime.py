"""Four validators of eight have addresses, and 28% of the stake. One behind NAT misses 127 slots of
a fast chain, and starts again. All are up.

It is ready without the blocks of its downtime, calls an owed slot expired, and its header missing.
With `--named` the chain names its proposers, the node misses 12 slots, and it says `catching_up` of
them without end. With `--control` all have addresses."""

import sys

from slots import Network, answers, conclude, hide, run_chain, waits_for


def trial(has_trigger):
    turns, named, last = ["--schedule", 0], [], 129
    if "--named" in sys.argv:
        turns, named, last = ["--told-proposers"], [0], 14
    with Network(8, "--told-slots", *turns, stakes=[7, 7, 7, 7, 23, 23, 22, 4]) as net:
        hide(net, range(4, 8) if has_trigger else [])
        net.start_all()
        run_chain(net, [1, 2], net.nodes, named)
        net.kill(7)
        root = run_chain(net, range(3, last + 1), range(7), named)[5]
        net.start(7)
        net.tell(7, last, named)
        net.ready([7])
        is_listed = waits_for(lambda: answers(net, 7, 5, root)["list"] == "listed", 45)
        print(f"node 7 is ready, and has {net.custody(7, root)} chunks:", answers(net, 7, 5, root))
        return is_listed


conclude(trial)
