"""On a link that live blocks load to 65%, a backlog does not arrive in the order of asking, and its
first blocks expire unfetched.

Validator 0 has 30 Mbps. It is killed for 7 s. Its client then asks for the blocks that it missed,
oldest first, and for each new one. A block is late if it takes longer than 12 s, plus what 8% of
the link needs for it and all missed blocks that were asked for before it. The control has the same
backlog, and a load of 20% after the restart."""

import os
import random
import threading
import time

from capped import Capped
from dag import conclude

MBPS, SLOT_S, RETAINED = [30, 150, 70, 100, 30, 50, 120], 0.4, 100
LINK = MBPS[0] * 125_000
DOWN, BACK, END = 8, 15, 52


def background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def trial(has_trigger):
    flags = (
        "--told-slots",
        "--slot-ms",
        400,
        "--retained-slots",
        RETAINED,
        "--proposers-per-slot",
        2,
        "--schedule",
        "1,2,3,4,5,6",
    )
    with Capped(MBPS, *flags) as net:
        net.start_all()
        time.sleep(2)
        began, luck, is_back, is_over = (
            time.monotonic(),
            random.Random(1),
            threading.Event(),
            threading.Event(),
        )

        def now():
            return time.monotonic() - began

        blocks, missed, asked, got = {}, [], {}, {}

        def fetch(root):
            asked[root] = now()
            while now() < (blocks[root][0] + RETAINED) * SLOT_S and not is_over.is_set():
                if net.call(0, f"/v1/blocks/{root}?timeout_ms=2000")[0] == 200:
                    return got.update({root: now()})
                time.sleep(0.02)

        def publish(node, slot, size):
            status, answer = net.call(node, f"/v1/slots/{slot}/block", os.urandom(size))
            if status == 200:
                blocks[answer["root"]] = slot, size
                (
                    missed.append(answer["root"])
                    if now() > DOWN and not is_back.is_set()
                    else fetch(answer["root"])
                )

        def restart():
            time.sleep(DOWN)
            net.kill(0)
            time.sleep(BACK - now())
            net.start(0)
            for root in missed:
                background(fetch, root)
                time.sleep(0.02)
            is_back.set()

        background(restart)
        for slot in range(1, int(END / SLOT_S)):
            time.sleep(max(0, slot * SLOT_S - now()))
            net.each(lambda node: net.call(node, f"/v1/slots/{slot}", b""))
            total = (0.65 if has_trigger or now() < BACK else 0.2) * LINK * SLOT_S
            first = int(total * luck.uniform(0.1, 0.9))
            for nth, size in enumerate((first, int(total) - first)):
                background(publish, 1 + (2 * slot + nth) % 6, slot, size)
            if slot == int(30 / SLOT_S):
                assert all(net.custody(node, root) for root in missed[:4] for node in (1, 2, 3)), (
                    "peers lack the blocks"
                )
        is_over.set()
        assert len(missed) > 20
        queued, late, got = 0, 0, dict(got)
        for root in filter(asked.__contains__, missed):
            (slot, size), end = (
                blocks[root],
                got.get(root, min(END, (blocks[root][0] + RETAINED) * SLOT_S)),
            )
            queued += size
            waited, allowed = end - asked[root], 12 + queued / (0.08 * LINK)
            passed = sum(
                blocks[it][1]
                for it in missed
                if asked.get(it, 0) > asked[root] and got.get(it, END) < end
            )
            if waited > allowed:
                late += 1
                outcome = "came after" if root in got else "had not come when it expired, after"
                print(
                    f"slot {slot}, {size} bytes: {outcome} {waited:.0f} s of {allowed:.0f} allowed;"
                    f" {passed} bytes of missed blocks passed it"
                )
        print(
            f"of {len(missed)} missed blocks, {late} were late and"
            f" {sum(it not in got for it in missed)} never came; the first took"
            f" {got.get(missed[0], END) - asked[missed[0]]:.0f} s"
        )
        return not late


conclude(trial)
