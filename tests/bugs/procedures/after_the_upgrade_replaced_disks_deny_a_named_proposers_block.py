"""The chain names its proposers. Under the release of disk format 4, a block is certified, and the
other three of four validators drain and replace their disks, one after another. All nodes are
upgraded as the changelog says. Those three are ready and hold the block, but list its slot as empty
and call its header *missing*, while the proposer gives both. That lasts for the retention.

Promise: P99 (an upgrade keeps all that the earlier release confirmed), P9 and P60.
Cause: `format4::claim` (store/src/format4.rs) reads every copied claim as not accepted, and
`Keeper::judge_copies` accepts it only if the node knows the slot's proposer. Such copies are listed
as unvouched, so the header has one voucher, and the lists that "lack" it rule it out.

In the control the first release is the one under test. The earlier release must be 2e02cc78: give
it as $SWELL_FORMAT_4, or as $SWELL_OLD.
"""

import os
import time

from network import SWELL, SWELL_OLD, Network, conclude, run, until


def trial(has_trigger):
    first = os.environ.get("SWELL_FORMAT_4", SWELL_OLD) if has_trigger else SWELL
    assert first == SWELL or "disk format 4" in run("--version", program=first)[1], "need 2e02cc78"
    with Network(4, "--told-slots", "--told-proposers") as net:
        net.start_all(program=first)
        net.reach(1)
        for node in net.validators:
            assert net.call(node, "/v1/slots/1/proposer", {"key": net.keys[0]})[0] == 204
        root = net.publish(0, 1, os.urandom(20_000))
        for slot in range(2, 21):
            net.reach(slot)
        for node in (1, 2, 3):
            run("drain", "--config", net.homes[node] / "config.toml", program=first)
            net.stop(node)
            net.wipe(node)
            net.start(node, program=first)
            net.reach(20)
            net.ready(node)
        for node in net.validators:
            net.stop(node)
        for node in net.validators:
            net.start(node)
        net.reach(20)
        net.ready(*net.validators)
        time.sleep(3)

        def answers():
            return [(net.listed(node, 1), net.header(node, root)) for node in net.validators]

        print("chunks in custody:", [net.custody(node, root) for node in net.validators])
        print("each node's list of slot 1, and the header's slot:", said := answers())
        is_denied = any(listed == [] or header == "missing" for listed, header in said)
        return not is_denied and until(lambda: answers() == [([root], 1)] * 4, 20)


conclude(trial)
