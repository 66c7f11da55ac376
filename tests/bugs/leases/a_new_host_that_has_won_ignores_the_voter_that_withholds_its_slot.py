"""Three validators with equal stakes, on a chain that tells its slots. Both peers have granted
validator 0 its key. A partition leaves validator 2 with a new host of that key, and the chain goes
on to slot 10. There the old host is cut off from everybody, and signs. The rest is healed.

Validator 1 then grants the new host the key, but not for slot 10. The new host says that it has
won, which makes all its grants uncontested. Validator 2's old grant is then a quorum by itself, so
the new host signs slot 10 too, against promise 6. No disk is lost, and nobody lies or restarts.

With --control the new host starts only in slot 10, and refuses it."""

import subprocess
import time

from hosts import PORT, Network, block, conclude, cut, heal, insist, reports_equivocation

# The rules change in one step, so that the two hosts never meet.
ONLY_FIRST_IS_CUT = f"""flush chain inet cut in
add rule inet cut in udp sport {PORT} drop
add rule inet cut in udp dport {PORT} drop
"""


def trial(has_trigger):
    with Network(3, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        new, events = net.add_spare(0), net.events(1)
        cut([0, 1], [2, new])
        if has_trigger:
            net.start(new)
            net.advance(5, [new])
        time.sleep(60)
        net.advance(9)
        assert insist(net, 0, 9, 5)
        time.sleep(1)
        subprocess.run(["nft", "-f", "-"], input=ONLY_FIRST_IS_CUT, text=True, check=True)
        if not has_trigger:
            net.start(new)
        net.advance(10, [*net.nodes, new])
        assert insist(net, 0, 10, 5)
        if not insist(net, new, 10, 70):
            net.advance(12, [1, 2, new])
            assert insist(net, new, 12, 5)
            return True
        time.sleep(1)
        net.kill(new)
        heal()
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
