"""One validator of nine lies, and never has a turn. An honest proposer publishes a block that
compresses, and so has a recipe. For one second the proposer's packets reach only the liar, as if it
were the first hop in a large network. All settings are default, but for a fixed order of turns.

The liar flips a bit of the block's signature in the recipe, and passes that to two relays whose
checks it has used up. Those pass it on, and are banned by honest validators. With --control the
liar does all the same, but flips no bit.
"""

import subprocess
import time

from net import CONTROL, PORT, Net, main


def shows():
    with Net(9, 6000) as net:
        net.turns([1, 1, 1, 0])
        net.begins(1, 5)
        honest = range(8)
        for v in honest:
            net.start(v, ["--coding-threads", "2"])
        liar = net.probe([8], 60, "tamper", "control" if CONTROL else "attack")
        net.ready(honest)
        net.until(3, -0.5)
        victims = sorted(range(1, 8), key=lambda v: -net.json(v, "/v1/status")["subscribers"])[:2]
        print(*victims, file=liar.stdin, flush=True)
        net.until(3)

        def nft(rules):
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

        nft(
            f"table ip t {{ chain c {{ type filter hook input priority 0;"
            f" udp sport {PORT} udp dport != {PORT + 8} drop; }}; }}"
        )
        code, body = net.req(
            0,
            "POST",
            "/v1/slots/3/block",
            b"".join(b"transfer %d coins to account %d; " % (n % 97, n) for n in range(60_000)),
        )
        if code != 200:
            raise RuntimeError(f"publish: {code} {body}")
        time.sleep(1)
        nft("flush ruleset")
        time.sleep(4)
        liar.kill()
        print(liar.stdout.readline().strip() or 1 / 0)
        bans = [(v, *ban) for v in honest for ban in net.bans(v)]
        for v, peer, why in bans:
            print(
                f"validator {v} banned"
                f" {'the liar' if peer == 8 else f'honest validator {peer}'}: {why}"
            )
        return any(peer != 8 for _, peer, _ in bans)


main(shows)
