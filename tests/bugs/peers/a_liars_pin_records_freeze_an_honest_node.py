"""One validator of four lies, within its rate limit. It has validator 0 keep 131,000 records of
made-up pins. It then alternates an empty Pins message and a request for the list of its pins, and
the victim sorts and hashes all those records again for each request, on its network thread. The
victim is then often not ready, says "unresponsive" to gets of a block that it holds, and has honest
blocks late. All settings are default, but for slots of 1 s and a fixed order of turns.

With --control the liar sends as many messages, but a Check in place of each empty Pins."""

import json
import os
import threading
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 1000) as net:
        net.turns([0, 1, 2, 3])
        honest = range(3)
        for v in honest:
            net.start(v)
        liar = net.liar(3, 175)
        net.ready(honest)
        _, held = net.publish(1, b"held")
        liar("pins", 0, 131_000)
        liar("compare", 0, "without" if CONTROL else "with", 224)
        time.sleep(5)
        began, cpu, gets, ready, arrivals = time.time(), net.cpu_s(0), [], [], []

        def ask():
            while time.time() - began < 45:
                code, body = net.req(0, "GET", f"/v1/blocks/{held}?timeout_ms=1000")
                gets.append("available" if code == 200 else json.loads(body)["error"])
                ready.append(net.req(0, "GET", "/readyz")[0])
                time.sleep(0.5)

        asker = threading.Thread(target=ask, daemon=True)
        asker.start()
        while time.time() - began < 45:
            arrivals.append(
                round(
                    net.keep_asking(
                        0, net.publish(1 + len(arrivals) % 2, os.urandom(1_000_000), "")[1], 15
                    )[0],
                    1,
                )
            )
        asker.join()
        print(
            "gets of a block that it holds, with a timeout of 1 s:",
            {it: gets.count(it) for it in set(gets)},
            "; /readyz:",
            {it: ready.count(it) for it in set(ready)},
        )
        print("seconds until it had each honest block of 1 MB:", arrivals)
        print(
            f"it used {(net.cpu_s(0) - cpu) / (time.time() - began):.0%} of a core; bans:"
            f" {net.bans(0)}",
            net.metrics(0, "clog|handshakes_total"),
        )
        return (
            len(gets)
            - gets.count("available")
            + sum(it > 2.8 for it in arrivals)
            + ready.count(503)
            >= 5
        )


main(shows)
