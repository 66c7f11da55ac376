"""Under the earlier release and a retention of 100, one validator can open no file for 15 slots. It
goes on saving in its open segment. All nodes are upgraded, and no setting changes. That validator
now owes its old blocks for 20,000 slots. No peer takes such a term over, so its drain does not end.

Promise: P101, a fault costs only time, and a drain ends whenever that is safe.
Cause: `Extent::of` (store/src/retention/layout.rs) takes a wide segment for proof of a longer
retention. But both earlier releases went on in a full segment if they could not create the next.

In the control it has descriptors. $SWELL_OLD may be 02005d91 or 2e02cc78.
"""

import re
import resource

from common import steps, upkeep


def trial(has_trigger):
    assert (old := upkeep.SWELL_OLD), "set SWELL_OLD"
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 100, "--retained-slots", 100)
    with steps.Network(4, *flags, has_bls=False) as net:
        for config in (home / "config.toml" for home in net.homes):
            config.write_text(re.sub(r"(?m)^read_token_file.*\n", "", config.read_text()))
        net.start_all(program=old)
        roots = upkeep.fill(net, range(1, 20))
        limit = resource.prlimit(pid := net.process[3].pid, resource.RLIMIT_NOFILE)
        for slot in range(20, 35):
            net.reach(slot)
            if has_trigger:
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limit[1]))
            net.publish(0, slot, bytes([slot]) * 2000)
            steps.walk(net, [slot], [0])
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
        upkeep.fill(net, range(35, 50))
        steps.restart(net, net.validators)
        net.reach(50)
        net.ready(*net.validators)
        upkeep.fill(net, range(51, 250))
        print("the marks:", [it.name for it in net.folder.rglob("*.retention")])
        print("chunks of slot 1:", [net.custody(node, roots[1]) for node in net.validators])
        return steps.drains(net, 3, 30)


steps.conclude(trial)
