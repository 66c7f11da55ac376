"""The chain tells the slots, and retains 100. Validator 0 has signed slot 20. In slot 150 it comes
back with an empty disk, and its chain starts again from slot 10. One validator of four is paused,
so a quarter of the stake is out of reach. Honest validator 1, which had the block, answers that it
is in slot 150. The liar answers that it is in slot 10. Validator 0 is then ready, and signs another
root for slot 20.

With --control the liar gives the true slot.
"""

import json
import shutil
import signal
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 1000, init=["--told-slots", "--retained-slots", "100"]) as net:
        net.turns([0, 1, 2, 3])
        honest = range(3)
        for v in honest:
            net.start(v)

        def begin(slots, nodes):
            for slot in slots:
                for v in nodes:
                    assert net.post(v, f"/v1/slots/{slot}")[0] < 300
                time.sleep(0.05)

        net.ready(honest, "/healthz")
        begin(range(10), honest)
        net.ready(honest)
        begin(range(10, 21), honest)
        code, body = net.req(0, "POST", "/v1/slots/20/block?wait=dispersed", b"first" * 1000)
        if code != 200:
            raise RuntimeError(f"publish: {code} {body}")
        root = json.loads(body)["root"]
        if 200 not in net.keep_asking(1, root, 30)[1]:
            raise RuntimeError("the block did not come")
        first = net.json(1, f"/v1/blocks/{root}/header")
        begin(range(21, 151), honest)
        time.sleep(2)
        net.kill(0)
        shutil.rmtree(f"{net.home[0]}/data")
        net.p[2].send_signal(signal.SIGSTOP)
        liar = net.liar(3, 90)
        liar("slot", 150 if CONTROL else 10)
        net.start(0)
        net.ready([0], "/healthz")
        begin([10], [0])

        def linked():
            return sorted(net.keys.index(p["key"]) for p in net.json(0, "/v1/status")["peers"])

        net.until_true(lambda: linked() == [1, 3], 30)
        time.sleep(6)
        if linked() != [1, 3]:
            raise RuntimeError("the links did not come")
        begin(range(11, 21), [0])
        print(
            "validator 0 is linked to",
            linked(),
            "and /readyz gives",
            net.req(0, "GET", "/readyz")[0],
        )
        code, body = net.req(0, "POST", "/v1/slots/20/block", b"second" * 1000)
        print("its second publish gives", code, body[:90])
        if code != 200:
            return False
        second = net.json(0, f"/v1/blocks/{json.loads(body)['root']}/header")
        print(
            "signed headers:",
            [(h["slot"], h["root"][:12], net.keys.index(h["proposer"])) for h in (first, second)],
        )
        return True


main(shows)
