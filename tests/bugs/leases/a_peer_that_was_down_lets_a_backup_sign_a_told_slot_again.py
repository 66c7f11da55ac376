"""Three validators with 40%, 30% and 30% of the stake, on a chain that tells its slots. Validator 2
grants validator 0 its key, and goes down. That same process signs on, and its files are copied
after slot 20. It signs slot 21, which validator 1 gets. The files are restored, while validator 1
is cut off and validator 2 is back.

The copy has signed since validator 2 was last up. So that concludes that the holder on this socket
had ended by then, and takes only its own old slot for it. The copy signs slot 21 again,
against promise 6. A backup is promised to be as safe as an empty directory.

With --stopped the backup is taken during a clean restart, as the manual advises, and validator 2
takes it for an heir. With --control the directory is left empty, and the slot is refused."""

import shutil
import signal
import sys
import time

from hosts import Network, block, conclude, cut, heal, insist, reports_equivocation


def trial(has_trigger):
    with Network(3, "--told-slots", schedule=[0], members={0: 4, 1: 3, 2: 3}) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        time.sleep(1)
        net.kill(2, signal.SIGTERM)
        for slot in range(6, 21):
            net.advance(slot, [0, 1])
            assert net.offer(0, slot, block())[0]
        backup, events = f"{net.folder}/backup", net.events(1)
        if "--stopped" in sys.argv:
            net.kill(0, signal.SIGTERM)
        shutil.copytree(net.disk(0), backup)
        if "--stopped" in sys.argv:
            net.start(0)
        net.advance(21, [0, 1])
        assert insist(net, 0, 21, 20)
        time.sleep(2)
        net.kill(0, signal.SIGTERM)
        cut([1])
        net.wipe(0)
        if has_trigger:
            shutil.copytree(backup, net.disk(0))
        net.start_all([0, 2])
        net.advance(21, [0, 2])
        if not insist(net, 0, 21, 35):
            net.advance(23, [0, 2])
            assert insist(net, 0, 23, 5)
            return True
        heal()
        print("a peer reports an equivocation:", reports_equivocation(events, 20))
        return False


conclude(trial)
