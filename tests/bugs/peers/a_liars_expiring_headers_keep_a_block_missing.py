"""Slots last 200 ms, and one validator of four lies. Two honest ones hold a block of 2 MB that
their chains have supplied. The third, on 10 Mbps, keeps asking for it, and is told *missing* for as
long as the liar goes on.

The liar keeps giving it one header for that root, each for the liar's own slot that is the next to
expire. The fetch runs under that header, and is thrown away with it. With --control the liar's
headers are for another root.
"""

import json
import os
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 200, age_slots=10_000) as net:
        net.turns([0, 1, 2, 3])
        for v in range(3):
            net.start(v, ["--max-down-mbps", "10"] if v == 0 else [])
        net.ready(range(3))
        time.sleep(7)
        block = os.urandom(2_000_000)
        for v in (1, 2):
            code, body = net.req(v, "POST", "/v1/blocks", block)
            if code != 200:
                raise RuntimeError(f"supply: {code} {body}")
        root = json.loads(body)["root"]
        liar = net.probe([3], 100, "brief", root, 0, "control" if CONTROL else "attack")
        if liar.stdout.readline().strip() != "ready":
            raise RuntimeError("the liar did not start")
        time.sleep(1)
        took, codes = net.keep_asking(0, root, 60)
        print(
            f"validator 0 asked for {took:.1f} s: {codes}; it received {net.received_mb(0):.1f} MB"
        )
        if 200 not in codes:
            print(net.req(0, "GET", f"/v1/blocks/{root}")[1][:80])
            liar.kill()
            print("once the liar has stopped, seconds and statuses:", net.keep_asking(0, root, 30))
        return 200 not in codes


main(shows)
