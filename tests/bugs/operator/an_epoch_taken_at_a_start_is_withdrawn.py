"""Nodes take a new epoch by a restart, and go by it. The old roster is put back, and they restart
again.

The epoch is gone, and the validator that it removed publishes and gets a certificate. With
--control they take it by SIGHUP.
"""

import signal
import time

from operators import Network, conclude, until


def trial(trigger):
    with Network(5, "--told-slots") as net:

        def restart_one_by_one(slot):
            for node in net.nodes:
                assert net.stop(node) == 0
                net.start(node)
                net.advance(slot, [node])

        roster = open(net.roster).read()
        open(net.roster, "w").write(roster.replace("seed =", "schedule = [4]\nseed ="))
        net.start_all()
        net.advance(1)
        net.publish(4, 1, b"its last block")
        old = open(net.roster).read()
        epoch = old[old.index("[[epoch]]") : old.rindex("[[epoch.validators]]")]
        epoch = epoch.replace("first_slot = 0", "first_slot = 5").replace("[4]", "[0]")
        open(net.roster, "w").write(f"{old}\n{epoch}# end of epoch\n")
        if trigger:
            restart_one_by_one(1)
        else:
            for node in net.nodes:
                net.process[node].send_signal(signal.SIGHUP)
        until(lambda: all(net.status(node)["next_epoch"] for node in net.nodes), 10, "no new epoch")
        time.sleep(1)
        net.advance(6)
        assert [net.status(node)["epoch"] for node in net.nodes] == [5] * 5
        assert net.call(4, "/v1/slots/6/block", b"out of turn")[0] == 403

        open(net.roster, "w").write(old)
        restart_one_by_one(7)
        net.ready([0, 1, 2, 3])
        epochs = [net.status(node)["epoch"] for node in net.nodes]
        status, _ = net.call(
            4, "/v1/slots/7/block?wait=dispersed", b"from a validator that was removed"
        )
        print(
            f"in slot 7 the nodes go by the epochs of slots {epochs};"
            f" the removed validator's publish gives {status}"
        )
        return epochs == [5] * 5 and status != 200


conclude(trial)
