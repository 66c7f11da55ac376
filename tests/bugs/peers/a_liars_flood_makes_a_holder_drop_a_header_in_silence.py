"""The chain tells slots and proposers. Validator 0 publishes in nine rounds of one height.
Validator 1 has missed those names, which is allowed, and fetches the blocks by root. Validator 0
then comes back with an empty disk, while validator 2 is paused, and is asked for other blocks in
those rounds. Validator 1 holds the first blocks under stand-ins, has seen their headers, and
answers. Yet validator 0 signs second roots.

One validator of four lies: it sends validator 1 190 useless headers a second, which use up the
checks for headers that are to be set aside. With --control it sends 60 a second. Validator 1 then
reminds validator 0 of every block, and that refuses.
"""

import json
import shutil
import signal
import time
from pathlib import Path

from net import CONTROL, Net, main


def shows():
    with Net(4, 6000, init=["--rounds-per-height", "16"]) as net:
        honest, slots, roots = range(3), range(160, 169), {}
        for v in honest:
            net.start(v)
        liar = net.probe([3], 150, "aside", slots[-1], 1, 60 if CONTROL else 190)
        net.ready(honest, "/healthz")

        def begin(slot, proposer, nodes=honest, unnamed=()):
            for v in nodes:
                if v not in unnamed:
                    assert (
                        net.post(v, f"/v1/slots/{slot}/proposer", {"key": net.keys[proposer]})[0]
                        < 300
                    )
                assert net.post(v, f"/v1/slots/{slot}")[0] < 300

        for height in range(10):
            begin(16 * height, height % 3)
            time.sleep(0.2)
        net.ready(honest)
        time.sleep(3)
        for slot in slots:
            begin(slot, 0, unnamed=[1])
            code, body = net.req(0, "POST", f"/v1/slots/{slot}/block", b"first %d" % slot * 100)
            if code != 200:
                raise RuntimeError(f"publish: {code} {body}")
            roots[slot] = json.loads(body)["root"]
        time.sleep(8)
        for slot in slots:
            print(roots[slot], file=liar.stdin, flush=True)
            if liar.stdout.readline().strip() != "sent":
                raise RuntimeError("the liar failed")
            if 200 not in net.keep_asking(1, roots[slot], 30)[1]:
                raise RuntimeError("a block did not come")
            time.sleep(3 if slot == slots[0] else 0.5)
        time.sleep(2)
        print("validator 1 has all nine blocks")
        net.kill(0)
        shutil.rmtree(f"{net.home[0]}/data")
        for path in Path(net.home[0]).glob("signed-*"):
            path.unlink()
        net.p[2].send_signal(signal.SIGSTOP)
        net.start(0)
        net.ready([0], "/healthz")
        twice = {}
        for slot in slots:
            begin(slot, 0, nodes=[0])
        for slot in slots:
            for _ in range(4):
                code, body = net.req(
                    0, "POST", f"/v1/slots/{slot}/block", b"second %d" % slot * 100
                )
                if b"catching_up" not in body:
                    break
            print(f"slot {slot}: the second publish gives", code, json.loads(body).get("error", ""))
            if code == 200:
                twice[slot] = json.loads(body)["root"]
        print(
            "validator 0 is linked to",
            sorted(net.keys.index(p["key"]) for p in net.json(0, "/v1/status")["peers"]),
        )
        return bool(twice)


main(shows)
