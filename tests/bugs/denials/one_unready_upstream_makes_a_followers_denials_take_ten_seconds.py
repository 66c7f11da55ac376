"""A follower has two upstreams. One has a new disk and cannot reach the other validators. The other
is sound, and the follower is ready. Every 404 for a header, and every list of the last slot if that
is empty, now takes 5 or 10 s. A call for an unknown certificate gives 503 unless it waits as long.
That lasts for as long as the fault. The sound upstream answers all three at once.

Promise: one honest, working upstream is enough for a follower (P25, P26). A denial takes a round
trip (journal/bugs/bug-W160-a-denial-just-after-a-cut.md).

Cause: `Custody::dispute` (custody/src/custody/mod.rs) makes each denial wait for a new check, and
`has_lists` (keeper/repairing/knowledge.rs) waits `LIST_PATIENCE` anew in each check for an upstream
that does not end its list. A call that comes during a check waits for two.

With --control that upstream stays down."""

import time

from common import NO_ROOT, certify, crowd, part


def trial(has_trigger):
    with crowd.Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.flags = {node: ["--other-followers", 1] for node in net.nodes}
        follower = net.add_follower(1, 3)
        net.start(*net.nodes, follower)
        net.ready([*net.nodes, follower])
        certify(net, 0)
        net.kill(3)
        net.wipe(3)
        part([3], [0, 1, 2])
        if has_trigger:
            net.start(3)
        time.sleep(10)
        net.ready([follower])

        def timed(path):
            began = time.monotonic()
            return net.call(follower, path)[0], round(time.monotonic() - began, 2)

        for _ in range(3):
            paths = [
                f"/v1/blocks/{NO_ROOT}/header",
                f"/v1/blocks/{NO_ROOT}/certificate?timeout_ms=1000",
                f"/v1/slots/{net.slot() - 1}/blocks",
            ]
            answers = list(crowd.each(timed, paths).values())
            crowd.say("status and seconds of a header, a certificate and a list:", answers)
        return all(status in (200, 404) and seconds < 3 for status, seconds in answers)


crowd.conclude(trial)
