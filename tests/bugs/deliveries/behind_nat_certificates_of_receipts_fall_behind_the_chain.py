"""Any validator gathers a certificate for any retained block, if enough signers are up.

A set has no BLS keys, and 10 of its 14 validators are behind NAT. It makes 10 tiny blocks a second.
Each of the ten asks for each block's `two_thirds` certificate once it has the block, and waits for
12 s. Nothing fails, but many calls end without one. Every attempt has all four forwarders pay for
the same nine receipts, which uses up their budgets and floods their links.

In the control all validators have addresses. With --bls the set has BLS keys."""

import os
import resource
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "large"))
from crowd import FLAGS, Network, conclude, each

PROPOSERS, ASKERS, SLOTS = range(4), range(4, 14), 125


def trial(has_nat):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    FLAGS[:] = ["--coding-threads", 1, "--max-up-mbps", 100, "--max-down-mbps", 100]
    flags = "--slot-ms", 400, "--proposers-per-slot", len(PROPOSERS)
    hidden = ASKERS if has_nat else ()
    with Network(14, *flags, hidden=hidden, schedule=PROPOSERS, bls="--bls" in sys.argv) as net:
        net.start(*net.nodes)
        net.ready(net.nodes)
        time.sleep(4)
        first, calls, clients = net.slot() + 2, [], ThreadPoolExecutor(3000)
        refusals = Counter()

        def ask(node, root, slot, proposer):
            assert isinstance(net.get(node, root, 12_000), bytes), "a block has not come"
            query = f"threshold=two_thirds&timeout_ms=12000&slot={slot}&proposer={proposer}"
            status, answer = net.call(node, f"/v1/blocks/{root}/certificate?{query}")
            assert status, "a node does not answer"
            return "certified" if status == 200 else answer["error"]

        def propose(node):
            for slot in range(first, first + SLOTS):
                net.wait_for_slot(slot)
                status, answer = net.call(node, f"/v1/slots/{slot}/block", os.urandom(100))
                if status == 200:
                    block = answer["root"], slot, net.keys[node]
                    calls.extend([clients.submit(ask, it, *block) for it in ASKERS])
                else:
                    refusals[status and answer["error"]] += 1

        each(propose, PROPOSERS)
        print("refused publishes:", dict(refusals))
        assert len(calls) > 10 * SLOTS, "too few blocks were published"
        answers = Counter(it.result() for it in calls)
        print(dict(answers))
        return answers["certified"] > 0.99 * len(calls)


conclude(trial)
