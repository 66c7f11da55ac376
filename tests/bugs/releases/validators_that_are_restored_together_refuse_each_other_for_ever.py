"""Four validators follow the clock, and none has ever had a spare. Three crash, as when their site
is lost. They come back from copies of their directories on new hosts, at their old addresses.

The fourth names each one's dead holder as a rival, and its grant is no quorum. So each takes itself
for a spare (`Grants::authority`: contested, and without its key), and refuses the others the grant
that they lack. None ever signs or is ready again, though all four are up and linked. A key that
comes back on another host is promised a wait of up to 22 s.

With --all all four are restored. With --two two are, and another is down. With --restart they are
restarted after 30 s. With --control the directories are left empty."""

import signal
import sys
import time

from moves import Network, change_host, conclude, copy_disk, signs_soon


def trial(has_trigger):
    lost = range(4 if "--all" in sys.argv else 2 if "--two" in sys.argv else 3)
    with Network(4, "--slot-ms", 1000, schedule=[0]) as net:
        net.start_all()
        net.ready(net.nodes)
        assert signs_soon(net, 0, 20)
        time.sleep(1)
        if "--two" in sys.argv:
            net.kill(3)
        for node in lost:
            net.kill(node)
            change_host(net, node)
            if has_trigger:
                copy_disk(net, node)
            else:
                net.wipe(node)
        net.start_all(lost)
        if "--restart" in sys.argv:
            time.sleep(30)
            for node in lost:
                assert net.kill(node, signal.SIGTERM) == 0
                net.start(node)
        return signs_soon(net, 0, 75)


conclude(trial)
