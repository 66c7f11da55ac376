"""A validator was down while a set began and ended, and has been given only the next. Its status
says that it lacks that set, "so it calls no block missing". The same bytes, such as an empty block,
were certified in both sets. Asked for the earlier block's certificate, with its slot, it says 404
`missing`. That slot's list rightly says 503.

Promise: a node that lacks a retained set says "ask again" in place of *missing* (P8, U12).

Cause: `seek` (node/src/handle/certificates.rs) relies on `Driver::header` to ask `knows_headers`.
That asks only if the root has no header in any slot.

With --control the later block has other bytes.
"""

from steps import Network, certify, conclude, give, new_set, until, walk


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        walk(net, range(1, 5))
        net.stop(3)
        stakes = dict.fromkeys(net.validators, 1)
        current = new_set(net, 30, stakes, schedule=[2])
        give(net, range(3), new_set(net, 10, stakes, schedule=[1]), current)
        walk(net, range(5, 21))
        root, _ = certify(net, 1, 20, b"an empty block")
        walk(net, range(21, 41))
        net.start(3)
        give(net, [3], current)
        walk(net, range(41, 45), pause=1)
        later, _ = certify(net, 2, 44, b"an empty block" if has_trigger else b"another block")
        until(lambda: net.header(3, later) == 44, 10, "the later block has no header")
        path = f"/v1/blocks/{root}/certificate?slot=20"
        assert net.call(0, path)[0] == 200
        status, answer = net.call(3, path)
        print("the fault:", net.status(3)["store"]["fault"])
        print(f"list {net.listed(3, 20)}, certificate {status} {answer}")
        return status != 404


conclude(trial)
