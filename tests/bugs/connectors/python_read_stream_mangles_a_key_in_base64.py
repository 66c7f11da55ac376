"""Python's `read_stream` is refused for about half of all proposers, if their keys are in base64.

Promise: a key may be given in hex, base64 or base58 (docs/operating.md). Base64 is CometBFT's form.
`certificate` takes the same text.

The control gives the key in hex.

Cause: `read_stream` in clients/python/swell_client/_client.py puts `proposer` into the query as it
is, so the node reads each `+` as a space.
"""

import base64

from cluster import Cluster, Refused, conclude


def trial(has_trigger):
    while True:
        with Cluster(3, "--told-slots", "--proposers-per-slot", "all") as net:
            in_base64 = base64.b64encode(bytes.fromhex(net.keys[0])).decode()
            if "+" not in in_base64:
                continue
            key = in_base64 if has_trigger else net.keys[0]
            net.start_all()
            net.advance(1)
            root = net.publish(0, 1, b"the block")
            net.client(1).certificate(root, slot=1, proposer=key)
            try:
                return net.read(1, 1, proposer=key)[0] == b"the block"
            except Refused as refusal:
                print(f"certificate takes {key}, and read_stream gets: {refusal}")
                return False


conclude(trial)
