"""One validator of four lies, in two slots of its own. The three honest ones then ban each other
for forgery, are cut off from one another, and an honest block reaches nobody. All settings are
default, but for a fixed order of turns.

The liar gives one victim a recipe in which the block's signature is false, just after it has used
up that victim's checks of known blocks. The victim takes the recipe unchecked and relays it. With
--control the liar does all the same, but that signature is true.
"""

import json
import time

from net import CONTROL, Net, main


def shows():
    with Net(4, 6000) as net:
        net.turns([0, 3, 3, 0, 1, 2])
        net.begins(1, 5)
        honest = [0, 1, 2]
        for v in honest:
            net.start(v)
        liar = net.probe([3], 60, "frame", "control" if CONTROL else "attack", "1:0", "2:1")
        net.ready(honest)
        for _ in range(2):
            print(liar.stdout.readline().strip() or 1 / 0)
        net.until(3)
        code, body = net.req(0, "POST", "/v1/slots/3/block", b"honest" * 10_000)
        root = json.loads(body)["root"]
        print("validator 0 publishes in slot 3:", code)
        time.sleep(2)
        print("ready:", [net.req(v, "GET", "/readyz")[0] for v in honest])
        print(
            "validator 1 asks for that block, seconds and statuses:", net.keep_asking(1, root, 25)
        )
        bans = [(v, *ban) for v in honest for ban in net.bans(v)]
        for v, peer, why in bans:
            print(
                f"validator {v} banned"
                f" {'the liar' if peer == 3 else f'honest validator {peer}'}: {why}"
            )
        if any(peer != 3 for _, peer, _ in bans):
            return True
        if bans and CONTROL:
            raise RuntimeError("the liar was banned for nothing")


main(shows)
