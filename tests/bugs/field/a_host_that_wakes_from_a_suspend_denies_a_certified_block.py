"""A validator's host is suspended for 15 s, in which another publishes a certified block. The host
wakes, and its network follows 2 s later. Until it has heard of the block it must say "ask again",
and not that the slot has no block or the root no header.

Control: the same pause, but the monotonic clock goes on, as under SIGSTOP. Needs cc and nft."""

import os
import time

from field import Network, conclude, cut


def trial(has_trigger):
    with Network(4, "--slot-ms", 6000, "--schedule", "1") as net:
        assert net.start_suspendable(0)
        net.start_all()
        net.publish(1, net.next_slot(), os.urandom(10_000))
        time.sleep(2)
        with net.suspended(0, clock_stops=has_trigger, stays_cut=True):
            slot = net.next_slot()
            root = net.publish(1, slot, os.urandom(10_000))
            time.sleep(11)
        woke, denials, is_cut = time.monotonic(), [], True
        while (passed := time.monotonic() - woke) < 6:
            if is_cut and passed > 2:
                cut(0, is_cut := False)
            status, answer = net.call(0, f"/v1/slots/{slot}/blocks")
            header = net.call(0, f"/v1/blocks/{root}/header")[0]
            if header == 404 or (status == 200 and not answer["blocks"]):
                denials.append(
                    f"{passed:.2f} s after waking: the list is {status} {answer.get('blocks')}, the"
                    f" header is {header}, ready is {net.is_ready(0)}"
                )
            time.sleep(0.05)
        print(*denials[:1], *denials[-1:], f"in the end the header is {header}", sep="\n")
        return not denials


conclude(trial)
