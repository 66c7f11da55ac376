"""A new follower has one honest upstream and one that lies. The liar lists twelve made-up blocks
for past slots of its own, keeps announcing them, and sends nothing. Those take all the follower's
places for repair, so it never asks the honest upstream for the retained blocks, and says that it is
ready without them. With --control the liar lists the same blocks, and does not announce them."""

import os
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 200) as net:
        net.turns([1, 1, 1, 0, 2, 3])
        honest = range(3)
        follower = net.follower([0, 3])
        for v in honest:
            net.start(v, ["--followers", net.keys[follower]])
        liar = net.liar(3, 175)
        liar("lists_to", "follower")
        net.ready(honest)
        time.sleep(2)
        roots = [net.publish(1, os.urandom(20_000), "")[1] for _ in range(40)]
        time.sleep(5)
        for n in range(12):
            liar("list", "junk", 6 * n + 5, 1)
            if not CONTROL:
                liar("announce", 6 * n + 5, 60 if n < 5 else 400 * n)
        net.start(follower)
        began = time.time()
        ready_at = None

        def held():
            return sum(
                bool((net.json(follower, f"/v1/blocks/{it}/custody") or {}).get("chunks"))
                for it in roots
            )

        while time.time() - began < 120 and held() < len(roots):
            time.sleep(1)
            ready_at = ready_at or (
                net.req(follower, "GET", "/readyz")[0] == 200 and round(time.time() - began)
            )
        print(
            f"after {time.time() - began:.0f} s the follower holds {held()} of {len(roots)}"
            f" retained blocks; ready after: {ready_at}"
        )
        return held() < len(roots)


main(shows)
