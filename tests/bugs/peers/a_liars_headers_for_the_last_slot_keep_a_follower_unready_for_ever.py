"""One validator of four lies. It lists its own headers of 40 honest roots for slot 2^64 - 1, and
goes away. Honest validators copy them. A place in a list with that slot loses its proposer on the
wire, so nobody who lacks those headers can read such a list to its end. A new follower of two
honest validators is never ready. With --control the headers are for slot 2^64 - 2."""

import os
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 200) as net:
        net.turns([1, 1, 1, 0, 2, 3])
        honest = range(3)
        follower = net.follower([0, 1])
        for v in honest:
            net.start(v, ["--followers", net.keys[follower]])
        liar = net.liar(3, 170)
        net.ready(honest)
        time.sleep(2)
        for _, root in [net.publish(1, os.urandom(1000), "") for _ in range(40)]:
            liar("lists_to")
            liar("list", root, 2**64 - 1 - CONTROL, 1)
        liar("lists_to", *honest)
        net.until_true(lambda: all(liar("unlisted", v) == "0" for v in honest), 60)
        time.sleep(1)
        liar.kill()
        net.start(follower)
        began = time.time()
        net.until_true(lambda: net.req(follower, "GET", "/readyz")[0] == 200, 100)
        code, body = net.req(follower, "GET", "/readyz")
        print(
            f"{time.time() - began:.0f} s after its start, the follower's /readyz gives",
            code,
            body[:100],
        )
        return code != 200


main(shows)
