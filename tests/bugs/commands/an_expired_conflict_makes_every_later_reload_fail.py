"""A node that once took a draft of an epoch refuses every reload, long after that epoch expired.

Promise: an epoch can be neither withdrawn nor replaced, so "add another epoch instead", and a
reload takes new epochs (docs/operating.md).

Node 0 took a draft, whose stake was then edited. Another epoch was added, and the node restarted.
Once the draft has expired the node is ready, and only the doctor complains. Yet the node refuses
the next epoch, and halts at the last slot. In the control the draft is not edited.

Cause: `epochs::check_network` refuses a file for one expired set that differs, though the later
ones are the node's own. That set stays on the disk until 4,096 others follow it.
"""

import os
import signal

from tools import Cluster, change, conclude, reload, swell, wait


def trial(has_trigger):
    with Cluster(4, "--slot-ms", 100, "--retained-slots", 100, "--schedule", 0) as net:
        change(net, "--at-slot", 40)
        net.start(0)
        net.kill(0, signal.SIGTERM)
        if has_trigger:
            net.roster.write_text("stake = 2".join(net.roster.read_text().rsplit("stake = 1", 1)))
        change(net, "--at-slot", 50, "--last-slot", 350)
        net.start_all()
        assert wait(lambda: net.status(0)["slot"] > 250, 40)
        net.ready(0)
        doctor = swell("doctor", *net.config(0), text=True).stdout.splitlines()
        print("the doctor's failures:", [it for it in doctor if it.startswith("FAIL")])
        change(net, "--at-slot", 351)
        print([reload(net, node) for node in net.nodes][0])
        assert wait(lambda: net.status(0)["slot"] > 380, 30)
        answer = net.call(0, f"/v1/slots/{net.status(0)['slot']}/block", os.urandom(2000))
        print("a publish in the new epoch:", *answer)
        return answer[0] == 200


conclude(trial)
