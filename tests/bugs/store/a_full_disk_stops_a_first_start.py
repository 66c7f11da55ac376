"""A node whose data directory does not exist yet refuses to start on a full disk. It should run,
relay, and report the fault.

With --control the disk is just as full, and the empty directory exists."""

import os
import subprocess

from disks import Network, conclude


def trial(has_trigger):
    with Network(1) as net:
        volume = f"{net.folder}/volume"
        os.mkdir(volume)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=1m,nr_inodes=2", "small", volume], check=True
        )
        try:
            os.mkdir(f"{volume}/other" if has_trigger else f"{volume}/data")
            has_started = net.start(0, "--data-dir", f"{volume}/data")
            print(net.log(0)[-300:])
            net.kill(0)
            return has_started
        finally:
            subprocess.run(["umount", "-l", volume])


conclude(trial)
