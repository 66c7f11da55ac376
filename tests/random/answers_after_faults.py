"""Once faults have ended, no node goes on saying "ask again".

SEEDS=0-1 tests/run -n 2 -rP tests/random/answers_after_faults.py
"""

import random
import time

import pytest

from rig import block, happens, in_parallel

from .test_feeds_under_faults import FIRST_SEED, LAST_SEED, Operator, recover, set_up

ROUNDS, FAULTS_S, PATIENCE_S = 3, 20, 25


def lasting_refusals(node, load, root):
    """`root` is that of a block which no node has."""
    questions = {
        "get": lambda: node.fetch(root, 300),
        "get by slot": lambda: node.fetch(root, 300, slot=load.chain.slot - 20),
        "custody": lambda: node.call(f"/v1/blocks/{root}/custody"),
        "header": lambda: node.header(root),
        "list": lambda: node.slot_blocks(max(0, load.chain.slot - 30)),
        "supply": lambda: node.offer_supply(block(3000)),
    }
    refusals, end = {}, time.monotonic() + PATIENCE_S
    for name, ask in questions.items():

        def is_answered(name=name, ask=ask):
            refusals[name] = reply = ask()
            return reply.status in (200, 404, 410) and refusals.pop(name) is reply

        happens(is_answered, end - time.monotonic(), pause=0.5)
    return [(node, refusals)] if refusals else []


@pytest.mark.under_load
@pytest.mark.seconds(200)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_refusals_end_with_the_faults(network, seed, format_5):
    net, load = set_up(network, seed, format_5)
    operator, refusals = Operator(net, load, seed), []
    for _ in range(ROUNDS):
        operator.strike(FAULTS_S)
        recover(net)
        root = random.choice(load.confirmed).root
        root = root[:20] + random.randbytes(4).hex() + root[28:]
        for found in in_parallel(lambda it, root=root: lasting_refusals(it, load, root), net.nodes):
            refusals += found
    [node.stop() for node in net.nodes]
    load.stop()
    print(f"faults: {dict(operator.counts)}")
    assert not refusals, refusals
