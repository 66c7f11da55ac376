"""Three validators of nine lie. The chain tells the proposers. Validator 2 publishes 32 MB and gets
its certificate, and the block expires. Validators 0 and 1 restart, and their chains ask for that
block. The liars give validator 0 a valid certificate in which their own receipts are for every
second chunk, and so take 5.7 kB each. Validator 0 forwards it to validator 1 in one page, which is
longer than any packet may be, and validator 1 bans it. With --control the liars' receipts are for
the first k chunks."""

import json
import os
import threading
import time

from net import CONTROL, Net, main


def shows():
    with Net(9, 1000, init=["--told-slots", "--told-proposers", "--retained-slots", "100"]) as net:
        honest = range(6)
        for v in honest:
            net.start(v)
        net.ready(honest, "/healthz")

        def begin(slot):
            for v in honest:
                assert net.post(v, f"/v1/slots/{slot}/proposer", {"key": net.keys[2]})[0] < 300
                assert net.post(v, f"/v1/slots/{slot}")[0] < 300

        begin(0)
        net.ready(honest)
        time.sleep(5)
        begin(1)
        block = os.urandom(32_000_000)
        for _ in range(3):
            code, body = net.req(2, "POST", "/v1/slots/1/block?wait=dispersed", block)
            if code == 200:
                break
        else:
            raise RuntimeError(f"publish: {code} {body}")
        said = json.loads(body)
        root = said["root"]
        time.sleep(2)
        for slot in range(2, 130):
            begin(slot)
            time.sleep(0.05)
        for v in (0, 1):
            net.kill(v)
            net.start(v)
        net.ready(honest, "/healthz")
        begin(130)
        net.ready(honest)
        liar = net.liar([6, 7, 8], 120)
        liar("slot", 130)
        liar(
            "certificate",
            0,
            "plain" if CONTROL else "scattered",
            json.dumps(said["certificate"], separators=(",", ":")),
        )
        time.sleep(8)

        def ask(v):
            print(f"validator {v} asks for %.1f s: %s" % net.keep_asking(v, root, 6))

        threads = [threading.Thread(target=ask, args=(v,)) for v in (0, 1)]
        [it.start() for it in threads]
        [it.join() for it in threads]
        bans = {v: net.bans(v) for v in honest if net.bans(v)}
        print("bans:", bans)
        return any(peer in honest for it in bans.values() for peer, _ in it)


main(shows)
