"""One validator of four lies. As a keeper it was once given the record of one of validator 0's
pins. When validator 0 starts again, the liar answers every request for that list with this one true
record, and says that more may follow. Validator 0 takes the record for news each time, and is never
ready.

By default the chain tells the slots, and validator 0 only restarts. With --wipe, slots follow the
clock, the pin has long expired, and the disk is emptied. With --control the liar gives an empty
list."""

import os
import shutil
import sys
import threading
import time

from net import CONTROL, Net, main

WIPE = "--wipe" in sys.argv


def shows():
    with Net(
        4, 100 if WIPE else 1000, init=["--retained-slots", "100"] if WIPE else ["--told-slots"]
    ) as net:
        net.turns([0, 1, 2, 3])
        honest = range(3)
        for v in honest:
            net.start(v)
        liar = net.liar(3, 175)
        net.ready(honest, "/healthz")

        def chain():
            while True:
                slot = net.slot() + 1
                net.until(slot)
                for v in honest:
                    net.req(v, "POST", f"/v1/slots/{slot}")
                if slot % 4 in (1, 2):
                    net.req(slot % 4, "POST", f"/v1/slots/{slot}/block", os.urandom(1000))

        if not WIPE:
            threading.Thread(target=chain, daemon=True).start()
        net.ready(honest)
        time.sleep(2)
        net.supply(0, os.urandom(10_000))
        time.sleep(15 if WIPE else 5)
        if not CONTROL:
            liar("replay")
        net.kill(0)
        if WIPE:
            shutil.rmtree(f"{net.home[0]}/data")
        net.start(0)
        began = time.time()
        net.until_true(lambda: net.req(0, "GET", "/readyz")[0] == 200, 140)
        code, body = net.req(0, "GET", "/readyz")
        print(f"{time.time() - began:.0f} s after its start, /readyz gives", code, body[:100])
        if code == 200:
            return False
        liar.kill()
        began = time.time()
        net.ready([0])
        print(f"it is ready {time.time() - began:.0f} s after the liar has stopped")
        return True


main(shows)
