"""The chain names its proposers. A follower has one honest upstream and one that lies, and has
started in slot 14. While the honest one is down, the liar lists its own header for slot 5, with the
root of slot 9.

The follower accepts that header. With all up again, a reader of slot 5 gets slot 9's bytes as
`available`, in about two runs of three. With `--control` the honest upstream stays up."""

import json
import os
import time

from liars import CONTROL, Net, main


def shows():
    with Net(4, 1000, init=["--told-slots", "--told-proposers"]) as net:
        # A slot's first header is that of the lowest key.
        crook, proposer, upstream, other = sorted(range(4), key=lambda v: net.keys[v])
        follower, honest = net.follower([upstream, crook]), [proposer, upstream, other]
        admit = ["--followers", net.keys[follower]]
        for v in honest:
            net.start(v, admit)
        liar = net.liar(crook, 175)
        liar("slot", 0)
        liar("lists_to", "follower")
        net.ready(honest)
        blocks, roots = {}, {}
        for slot in range(1, 15):
            for v in honest:
                net.post(v, f"/v1/slots/{slot}")
                net.post(v, f"/v1/slots/{slot}/proposer", {"key": net.keys[proposer]})
            blocks[slot], path = os.urandom(1000), f"/v1/slots/{slot}/block?wait=dispersed"
            roots[slot] = json.loads(net.req(proposer, "POST", path, blocks[slot])[1])["root"]
        liar("slot", 14)

        def start(v, flags):
            net.start(v, flags)
            net.ready([v], "/healthz")
            net.post(v, "/v1/slots/14")
            net.ready([v])

        def listed():
            answer = net.json(follower, "/v1/slots/5/blocks")
            return [net.keys.index(it["proposer"]) for it in answer["blocks"]] if answer else []

        start(follower, [])
        liar("list", roots[9], 5, 1)
        if not CONTROL:
            net.kill(upstream)
        time.sleep(60)
        if not CONTROL:
            start(upstream, admit)
        time.sleep(10)
        stream = net.req(follower, "GET", "/v1/slots/5/stream?timeout_ms=3000")[1]
        read = [slot for slot, block in blocks.items() if block in stream]
        print(f"slot 5 was validator {proposer}'s; the follower lists blocks of {listed()}")
        print(f"its reader gets the bytes of slots {read}:", stream[stream.rfind(b'{"') :])
        return 9 in read or crook in listed()


main(shows)
