"""The last step of every case: each running node is asked for some of what it has confirmed.

It asserts nothing. The checker judges the answers.
"""

import time
from collections import defaultdict

from check.custody import PATIENCE_S, Debt, debts_by_root
from check.history import History

from .network import Network
from .steps import happens, in_parallel

# Each node is asked for so many of its oldest debts, and of its newest.
ASKED = 3


def ask_for_debts(net: Network, slack_s: float) -> None:
    history, owed = History(list(net.record.entries), {}, slack_s), defaultdict(list)

    def is_due(debt: Debt) -> bool:
        node, now = net.nodes[debt.node], time.time()
        call = {"node": node.number, "run": node.run, "t": now, "end": now}
        return node.is_running and debt.binds(history, call) and debt.is_due(history, call)

    def ask(debt: Debt) -> None:
        def is_settled() -> bool:
            index = min(debt.chunks, default=0)
            return not is_due(debt) or net.nodes[debt.node].chunk(debt.root, index).status != 503

        happens(is_settled, PATIENCE_S + slack_s + 1, pause=0.5)

    for debts in debts_by_root(history).values():
        for debt in debts:
            if debt.is_retained(history, time.time()):
                owed[debt.node].append(debt)
    ordered = [sorted(debts, key=lambda it: it.since) for debts in owed.values()]
    samples = [debts[:ASKED] + debts[ASKED:][-ASKED:] for debts in ordered]
    in_parallel(lambda debts: list(map(ask, debts)), samples)
