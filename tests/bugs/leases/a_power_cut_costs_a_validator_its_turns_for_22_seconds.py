"""Four validators on a chain that tells its slots all lose power, and three start again on their
own machines and disks. The proposer signs nothing for 22 s, though a start is promised to wait 3 s
at most (P43). Its peers wait out the lease of a process that the reboot has ended.

Each process gets its boot id from a mount namespace. With --control no machine reboots."""

import subprocess
import uuid
from pathlib import Path

from hosts import SWELL, Network, block, conclude, insist

BOOT = """mount --bind "$0/boot" /proc/sys/kernel/random/boot_id &&
mount -t tmpfs none /sys/class &&
mkdir -p /sys/class/dmi/id && echo "$0" > /sys/class/dmi/id/product_uuid &&
exec "$1" run --config "$0/config.toml" 2>> "$0/log"
"""


class Machines(Network):
    def reboot(self):
        for home in self.homes:
            Path(home, "boot").write_text(str(uuid.uuid4()))

    def spawn(self, node):
        command = ["unshare", "-m", "sh", "-c", BOOT, self.homes[node], SWELL]
        self.process[node] = subprocess.Popen(command)


def trial(has_trigger):
    with Machines(4, "--told-slots", schedule=[0]) as net:
        net.reboot()
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, block())
        for node in net.nodes:
            net.kill(node)
        if has_trigger:
            net.reboot()
        net.start_all(range(3))
        net.advance(6, range(3))
        return insist(net, 0, 6, 10)


conclude(trial)
