"""Any follower gathers a certificate for any retained block, if enough signers are up.

A set has no BLS keys, and 3 of its 7 validators are behind NAT. A client of a follower of one of
those keeps asking for the certificates of 600 retained blocks at once. After the first few, none
comes any more. The follower takes 12 s to repeat all its wishes, but its upstream forgets a search
after 3 s. So the upstream spends its turns on first attempts, and never on the second that would
succeed.

In the control the client asks for 100 at a time."""

import os
import resource
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "large"))
from crowd import FLAGS, Network, conclude, each

PROPOSERS, SLOTS, SECONDS = range(4), 150, 45


def trial(is_all_at_once):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    FLAGS[:] = ["--other-followers", 3, "--max-up-mbps", 100, "--max-down-mbps", 100]
    flags = "--slot-ms", 160, "--proposers-per-slot", len(PROPOSERS)
    with Network(7, *flags, hidden=[4, 5, 6], schedule=PROPOSERS, bls=False) as net:
        follower = net.add_follower(6)
        net.start(*net.nodes, follower)
        net.ready(net.nodes + [follower])
        time.sleep(3)
        first, roots, times = net.slot() + 2, [], []

        def propose(node):
            for slot in range(first, first + SLOTS):
                net.wait_for_slot(slot)
                status, answer = net.call(node, f"/v1/slots/{slot}/block", os.urandom(100))
                roots.extend([answer["root"]] if status == 200 else [])

        def ask(root):
            while time.monotonic() - began < SECONDS:
                path = f"/v1/blocks/{root}/certificate?threshold=two_thirds"
                if net.call(follower, path)[0] == 200:
                    return times.append(time.monotonic() - began)
                time.sleep(0.1)

        each(propose, PROPOSERS)
        assert len(roots) > 3 * SLOTS, "too few blocks were published"
        time.sleep(5)
        began = time.monotonic()
        each(ask, roots, len(roots) if is_all_at_once else 100)
        print(f"{len(times)} of {len(roots)} certificates came in {SECONDS} s")
        print("in each 5 s:", dict(Counter(int(it // 5) * 5 for it in sorted(times))))
        return len(times) == len(roots)


conclude(trial)
