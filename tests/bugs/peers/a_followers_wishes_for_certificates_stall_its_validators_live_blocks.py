"""All four validators are honest, and their roster has no BLS keys. One follower of validator 0 has
kept 520 headers of blocks that have since expired, and keeps asking for their certificates, within
its rate limit. Validator 0 then keeps asking every validator for 520 receipts, which fills its
links' message limits, so live blocks come late. Slots last 50 ms only so that the follower soon has
the headers. With --control the follower asks for nothing."""

import os
import re
import sys
import threading
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 50, init=["--retained-slots", "100"]) as net:
        net.turns([0, 1, 2, 3])
        roster = open(net.roster).read()
        if "--bls" not in sys.argv:
            open(net.roster, "w").write(re.sub(r"bls = .*\n", "", roster))
        for v in range(4):
            net.start(v, ["--other-followers", "1"])
        net.ready(range(4))
        follower = net.liar("strangers:1", 200, victims=[0])
        has_headers = False

        def chain():
            while not has_headers:
                slot = net.slot() + 1
                net.until(slot, 0)
                net.req(slot % 4, "POST", f"/v1/slots/{slot}/block", os.urandom(10))

        threading.Thread(target=chain, daemon=True).start()
        follower("learn", 0, 520)
        has_headers = True
        time.sleep(10)
        if not CONTROL:
            follower("wish", 0)
        time.sleep(15)
        began, dispersals, arrivals = time.time(), [], []
        while time.time() - began < 70:
            slot = net.slot() // 4 * 4 + 4
            net.until(slot, 0)
            t = time.time()
            code, body = net.req(
                0, "POST", f"/v1/slots/{slot}/block?wait=dispersed", os.urandom(1_000_000)
            )
            dispersals.append(round(time.time() - t, 1))
            if code != 200:
                print("publish:", code, body[:40])
            arrivals.append(
                round(net.keep_asking(0, net.publish(1, os.urandom(1_000_000), "")[1], 12)[0], 1)
            )
            time.sleep(1)
        print(
            "seconds until validator 0 had a certificate for its own block:",
            dispersals,
            "\nand until it had validator 1's block:",
            arrivals,
            net.metrics(0, "clog"),
        )
        return max(arrivals + dispersals) > 5.2


main(shows)
