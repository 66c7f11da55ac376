"""Three validators on a chain that tells its slots. Validator 0 has a spare, which stands by
throughout. From slot 13 validator 3 replaces validator 2. The chain reaches that slot, and waits
for the joiner, whose node starts only then.

Validator 0 has neither stopped nor failed over, and is ready. Yet it refuses slot 13 for good, so
the chain halts. Promise 6 has only a takeover lose a slot, and docs/operating.md has `publish` wait
only until most of the others have been told the slot.

Cause: a first vote on a link begins after the voter's current slot (`Votes::on_answer`), even if
the voter has never voted for anybody, and the twin has yielded all the while.

With --control the joiner starts a slot earlier."""

import time

from rigs import moves


def trial(has_trigger):
    up = [0, 1, 2]
    members = dict.fromkeys(up, 1)
    with moves.Network(4, "--told-slots", schedule=[0], members=members, last_slot=12) as net:
        net.start_all(up)
        net.advance(10, up)
        net.ready(up)
        up.append(moves.start_spare(net, 0, 10))
        epoch = net.epoch(13, {0: 1, 1: 1, 3: 1}, schedule=[0])
        net.give(epoch, up)
        for slot in (11, 12):
            net.advance(slot, up)
            assert moves.insist(net, 0, slot, 20)
        first = 13 if has_trigger else 12
        net.advance(first, up)
        net.start(3)
        net.give(epoch, [3])
        net.advance(first, [3])
        time.sleep(10)
        net.advance(13, [*up, 3])
        return moves.insist(net, 0, 13, 40)


moves.conclude(trial)
