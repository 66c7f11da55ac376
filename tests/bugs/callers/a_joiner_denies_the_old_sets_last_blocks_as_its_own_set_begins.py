"""With no fault, a ready joiner denies certified blocks in the first second of its own set.

Outside the set it hears of blocks only from lists, every 1.5 s, so it reads those before it
answers. `Keeper::needs_check` stops that as soon as the node is in the current set, and the change
is no gap. It then gives 404 for the headers of the old set's last blocks, and lists their slots
as empty, where 503 is promised while a header may have been missed.

Validator 4 joins four times. In the control it is in every set.
"""

from callers import Cluster, ask, certify, conclude, give_set, is_denial


def trial(has_trigger):
    with Cluster(5, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        for epoch in range(1, 9):
            members = range(4 if has_trigger and epoch % 2 else 5)
            give_set(net, net.nodes, 10 * epoch, members, schedule=[0])
        roots, denials = {}, 0
        for slot in range(1, 81):
            if slot % 20 == 0:
                net.advance(slot)
                denials += is_denial(ask(net, 4, slot - 1, roots[slot - 1]))
            roots[slot] = certify(net, slot, is_named=False, pause=0.1)
        return denials == 0


conclude(trial)
