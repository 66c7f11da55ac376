"""The chain tells slots and proposers, and retains 100 slots. Validator 0 has missed the name of
slot 110's proposer, which is allowed, and fetches that slot's certified block by its root. Three
slots later it has deleted the block, and calls it *expired*.

One validator of four lies: it has signed the same root for its own slot 8, and given validator 0
that one header. The block is then saved under slot 8, and not under a stand-in. With --control the
liar sends nothing.
"""

import json
import os
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 1000, init=["--told-slots", "--told-proposers", "--retained-slots", "100"]) as net:
        honest = range(3)
        for v in honest:
            net.start(v, ["--max-down-mbps", "10"] if v == 0 else [])
        liar = net.liar(3, 90)
        liar("slot", 110)
        net.ready(honest, "/healthz")

        def begin(slot, proposer, unnamed=()):
            for v in honest:
                if v not in unnamed:
                    assert (
                        net.post(v, f"/v1/slots/{slot}/proposer", {"key": net.keys[proposer]})[0]
                        < 300
                    )
                assert net.post(v, f"/v1/slots/{slot}")[0] < 300

        for slot in range(110):
            begin(slot, 3 if slot == 8 else slot % 3)
            time.sleep(0.05)
        net.ready(honest)
        time.sleep(3)
        begin(110, 1, unnamed=[0])
        block = os.urandom(3_000_000)
        code, body = net.req(1, "POST", "/v1/slots/110/block", block)
        if code != 200:
            raise RuntimeError(f"publish: {code} {body}")
        root = json.loads(body)["root"]
        time.sleep(7)
        if not CONTROL:
            liar("header", root, 8, 0)
        if 200 not in net.keep_asking(0, root, 30)[1]:
            raise RuntimeError("the block did not come")

        def custody():
            said = net.json(0, f"/v1/blocks/{root}/custody")
            return said and {key: str(said[key])[:30] for key in said if key != "root"}

        time.sleep(2)
        print("in slot 110 validator 0 has the block, and its custody is", custody())
        for slot in range(111, 114):
            begin(slot, slot % 3)
            time.sleep(1)
        print("in slot 113 its custody is", custody())
        chunk = net.req(0, "GET", f"/v1/blocks/{root}/chunks/0")[0]
        code, body = net.req(0, "GET", f"/v1/blocks/{root}")
        print("chunk 0:", chunk, "; the block:", code, body[:100] if code != 200 else "")
        return code == 404


main(shows)
