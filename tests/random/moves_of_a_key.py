"""A key signs while it is cut off and crashes. No series of restarts and moves frees that slot.

SEEDS=0-7 tests/run -n 4 -rP tests/random/moves_of_a_key.py
"""

import os
import random
import time

import pytest

from regressions.signing.test_far_slots_in_releases import sign_alone_and_crash
from regressions.signing.twins import TOLD, begin
from rig import block

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "0-3").split("-"))
CHANGES = ("nothing", "wipe", "wipe", "new host", "second file", "restore", "copy", "grants")


@pytest.mark.second_signature
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_move_frees_a_signed_slot(network, seed):
    draw, net = random.Random(seed), begin(network(4, *TOLD), slot=4)
    node, slot = net[0], draw.choice((5, 5, 7, 40))
    node.stop()
    backup = node.disk.back_up()
    node.start().advance(4)
    net.wait_ready()
    sign_alone_and_crash(net, slot)
    for _ in range(6):
        changes = draw.sample(CHANGES, draw.choice((1, 1, 2)))
        for change in changes:
            if change == "wipe":
                node.disk.wipe()
            elif change == "new host":
                node.disk.wipe_host()
            elif change == "second file":
                node.disk.wipe_beside_key()
            elif change == "restore":
                node.disk.restore(backup, in_place=draw.random() < 0.5)
            elif change == "copy" and node.disk.path.exists():
                node.disk.restore(node.disk.back_up())
            elif change == "grants":
                [it.unlink() for it in node.disk.damage().glob("grants*")]
        voter = draw.choice((None, None, *net[1:]))
        if voter:
            draw.choice((voter.stop, voter.kill))()
            voter.start().advance(4)
        told = draw.choice((None, 4, slot, slot))
        node.start()
        if told:
            node.advance(told)
        time.sleep(draw.choice((0.1, 1.5)))
        reply = node.offer(slot, block(), timeout_ms=1500) if told == slot else None
        end = draw.choice((node.stop, node.kill))
        print(
            slot,
            changes,
            voter,
            told,
            reply is not None and (reply.json.get("reason") or reply.error),
            end.__name__,
        )
        assert not reply
        end()
