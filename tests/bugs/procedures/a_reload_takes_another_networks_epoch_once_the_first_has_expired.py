"""A reload takes an epoch from another network's roster, once the epoch of slot 0 has expired.

The file has the same settings, and other validators in every epoch, that of slot 0 included. The
node takes its coming epoch for good. Putting the right file back does not help, and the node is
out of the network from that epoch on.

Promise: U91, a reload "refuses a file in which an earlier epoch differs".
Cause: `reload` (node/src/daemon.rs) compares the file only with the epochs in memory, and those
have no first slot in common with it. The expired epoch, which differs, is still on the disk.

The control reloads the same file before the first epoch has expired.
"""

import signal
import time

from network import Network, conclude, run


def trial(has_trigger):
    flags = ["--told-slots", "--slot-ms", 100, "--retained-slots", 100]
    with Network(4, *flags) as net, Network(3, *flags) as other:
        run("roster", "change", other.roster, "--at-slot", 300)
        net.start_all()
        net.change_roster("--at-slot", 5)
        for slot in range(1, 200 if has_trigger else 50):
            net.reach(slot)
            time.sleep(0.1)
        own = net.roster.read_text()
        for text in (other.roster.read_text(), own):
            net.roster.write_text(text)
            net.process[0].send_signal(signal.SIGHUP)
            time.sleep(2)
        print(*net.log(0).splitlines()[-2:], sep="\n")
        net.reach(300)
        time.sleep(6)
        assert net.is_ready(1)
        print("/readyz in slot 300:", *net.call(0, "/readyz"))
        return net.is_ready(0)


conclude(trial)
