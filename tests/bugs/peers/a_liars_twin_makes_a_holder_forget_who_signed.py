"""The chain tells slots and proposers. Validator 0 publishes in slot 10. Validator 1 has missed
that name, which is allowed, and fetches the block by its root. Validator 0 then comes back with an
empty disk, while validator 2 is paused, and is asked for another block in slot 10. Validator 1
holds the first block, has seen its header, and answers. Yet validator 0 signs a second root.

One validator of four lies: it has signed the first block's root for its own slot 8, and given
validator 1 that one header. With --control it does not, and is as silent about slot 10. Validator 1
then reminds validator 0, which refuses.
"""

import json
import shutil
import signal
import time
from pathlib import Path

from net import CONTROL, Net, main


def shows():
    with Net(4, 1000, init=["--told-slots", "--told-proposers"]) as net:
        honest = range(3)
        for v in honest:
            net.start(v)
        liar = net.liar(3, 90)
        liar("slot", 10)
        net.ready(honest, "/healthz")

        def begin(slot, proposer, nodes=honest, unnamed=()):
            for v in nodes:
                if v not in unnamed:
                    assert (
                        net.post(v, f"/v1/slots/{slot}/proposer", {"key": net.keys[proposer]})[0]
                        < 300
                    )
                assert net.post(v, f"/v1/slots/{slot}")[0] < 300

        for slot in range(10):
            begin(slot, 3 if slot == 8 else slot % 3)
            time.sleep(0.2)
        net.ready(honest)
        time.sleep(3)
        begin(10, 0, unnamed=[1])
        code, body = net.req(0, "POST", "/v1/slots/10/block", b"first" * 1000)
        if code != 200:
            raise RuntimeError(f"publish: {code} {body}")
        root = json.loads(body)["root"]
        time.sleep(1)
        if not CONTROL:
            liar("header", root, 8, 1)
        if 200 not in net.keep_asking(1, root, 30)[1]:
            raise RuntimeError("the block did not come")
        time.sleep(2)
        print("validator 1 has the block of slot 10,", root[:12])
        net.kill(0)
        shutil.rmtree(f"{net.home[0]}/data")
        for path in Path(net.home[0]).glob("signed-*"):
            path.unlink()
        net.p[2].send_signal(signal.SIGSTOP)
        net.start(0)
        net.ready([0], "/healthz")
        begin(10, 0, nodes=[0])
        for _ in range(4):
            code, body = net.req(0, "POST", "/v1/slots/10/block", b"second" * 1000)
            if b"catching_up" not in body:
                break
        print(
            "validator 0 is linked to",
            sorted(net.keys.index(p["key"]) for p in net.json(0, "/v1/status")["peers"]),
            "and its second publish gives",
            code,
            body[:110],
        )
        if code != 200:
            return False
        second = json.loads(body)["root"]
        net.p[2].send_signal(signal.SIGCONT)
        net.keep_asking(2, second, 20)
        headers = [net.json(2, f"/v1/blocks/{it}/header") for it in (root, second)]
        print(
            "validator 2 has these headers:",
            [h and (h["slot"], h["root"][:12], net.keys.index(h["proposer"])) for h in headers],
        )
        return True


main(shows)
