"""`swell doctor` passes a data directory with which the node refuses to start.

The directory has been moved to another volume and replaced by a symbolic link. That volume is
absent, so the link leads nowhere. The doctor exits with 0, and the node then stops with "File
exists; check its permissions and free space".

Promise: U145, the doctor checks the disk, and fails what keeps a node from starting.
Cause: `check_disk` (swell/src/doctor/host.rs) takes the link for a directory that has yet to be
made, and checks its parent.

In the control the link leads to a directory.
"""

from network import Network, conclude


def trial(has_trigger):
    with Network(1) as net:
        volume = net.folder / "volume"
        if not has_trigger:
            volume.mkdir()
        net.disk(0).symlink_to(volume)
        code, _ = net.swell(0, "doctor")
        try:
            net.start(0)
        except AssertionError as refusal:
            print(f"the doctor exits with {code}, and the node does not start: {refusal}")
            return code != 0
        return True


conclude(trial)
