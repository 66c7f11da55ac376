"""A liar's certificates for a far slot hold up the check of every true one, by 2 s each.

Promise: crafted certificates do not stall the API (C55 in journal/bugs).

The node's peer has taken a coming epoch, which the node has yet to reload. Its chain passes on 15
certificates of 1 MB, each with 10,000 receipts for chunk 65535, and then a true one of the current
slot. In the control the crafted ones name the true one's slot.

Cause: one such certificate takes all of the `Decoder`'s room, and keeps it while
`verify_certificate` waits `SET_PATIENCE` for peers to name its slot's set. The next waits for room
while it has the only turn, so even a certificate that needs no room is not decoded.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tools import Cluster, change, conclude, reload

VERIFY = "/v1/certificates/verify?format=binary"


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def trial(has_trigger):
    with Cluster(2, "--told-slots", "--schedule", 0) as net, ThreadPoolExecutor(15) as pool:
        lines = net.roster.read_text().splitlines(keepends=True)
        net.roster.write_text("".join(it for it in lines if not it.startswith("bls")))
        net.start_all()
        net.advance(77)
        root = net.publish(0, 77, b"a block")
        status, true = net.call(0, f"/v1/blocks/{root}/certificate?format=binary")
        assert status == 200 and true[-100] == 1 and 77 in true[:10], "the format has changed"
        assert net.call(1, VERIFY, true)[0] == 200
        change(net, "--at-slot", 5000)
        reload(net, 0)
        time.sleep(4)
        receipt = true[-99:-67] + b"\x02" + varint(65535) + b"\x01" + true[-64:]
        header = true[:-100].replace(bytes([77]), varint(10**9 if has_trigger else 77), 1)
        crafted = header + varint(10_000) + receipt * 10_000
        calls = [pool.submit(net.call, 1, VERIFY, crafted, 90) for _ in range(15)]
        time.sleep(1)
        began = time.monotonic()
        status = net.call(1, VERIFY, true, 90)[0]
        took = time.monotonic() - began
        print(f"the true certificate got {status} after {took:.1f} s")
        print("the crafted ones got", {it.result()[0] for it in calls})
        return status == 200 and took < 12


conclude(trial)
