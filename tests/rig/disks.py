"""A node's data directory, and what can befall it."""

import contextlib
import enum
import os
import resource
import shutil
import subprocess
import tempfile
from pathlib import Path

from .sandbox import run

# What an operator puts on a new host. The node itself writes all else in its folder.
PROVISIONED = ("config.toml", "key", "token", "read-token", "key.guard-id")


class Fault(enum.IntFlag):
    """What shim.c does to the system calls on the data directory."""

    FULL = 1
    WRITES = 2
    SYNCS = 4
    READS = 8
    SLOW_SYNCS = 16
    SLOW_READS = 32
    FROZEN = 64
    DEAD = WRITES | SYNCS | READS


class Disk:
    def __init__(self, node):
        self.node, self.path = node, node.home / "data"

    @property
    def real_path(self):
        return self.path.resolve()

    def segments(self):
        """The lengths of the custody files, by name."""
        lengths = {}
        for path in sorted(self.path.glob("*.custody")):
            with contextlib.suppress(FileNotFoundError):
                lengths[path.name] = path.stat().st_size
        return lengths

    # Losing data. These work under a running node too.

    def damage(self, how="damaged", pages=None):
        """Tells the checker that the case changes the files itself: so many `pages` of them, or
        else any part. Returns the directory."""
        self.node.note("disk_lost", how=how, pages=pages)
        return self.path

    def wipe(self):
        """Deletes the data directory."""
        _remove(self.damage("wiped"))

    def wipe_host(self):
        """Also deletes whatever the node has written beside its key."""
        self.wipe()
        self.wipe_beside_key()

    def wipe_beside_key(self):
        """Deletes what the node has written outside its data directory, such as a second guard."""
        self.node.note("host_files_lost")
        for path in self.node.home.iterdir():
            if path.name not in PROVISIONED and path != self.path:
                _remove(path)

    def back_up(self):
        """Returns a copy of the data directory, for `restore`."""
        return self._copy(self.path)

    def restore(self, backup, in_place=False):
        """Replaces the data directory, or with `in_place` copies over the files that it has."""
        self.damage("restored")
        if not in_place:
            _remove(self.path)
        run("cp", "-rT", backup, self.path)

    def snapshot(self):
        """Returns a copy of all of the node's files, for `roll_back`, as a hypervisor takes one."""
        return self._copy(self.node.home, "-a")

    def roll_back(self, snapshot):
        """Puts all files back as they were. Those that still exist keep their inodes."""
        home = self.node.home
        self.damage("rolled back")
        for path in list(home.rglob("*")):
            if not (snapshot / path.relative_to(home)).exists():
                _remove(path)
        run("cp", "-aT", snapshot, home)

    def _copy(self, source, flag="-r"):
        copy = Path(tempfile.mkdtemp(prefix="copy-", dir=self.node.sandbox.folder))
        # A running node may delete a file before it is copied.
        subprocess.run(["cp", flag, "-T", source, copy], stderr=subprocess.DEVNULL)
        return copy

    # Failing.

    def fail(self, faults, file="", percent=100, delay_ms=400, positioned_only=False, page=-1):
        """Has so many percent of the calls fail or be slow, on files whose names contain `file`.
        With `positioned_only`, `read` and `write` work, and only `pread` and `pwrite` do not.
        With `page`, `pread` fails only in that 4 kB page of a file."""
        self.node.note("disk_fault", fault=Fault(faults).name if faults else None)
        self.node.knobs.turn(file=file.encode(), percent=percent, delay_ms=delay_ms, page=page)
        self.node.knobs.turn(positioned_only=positioned_only, faults=faults)

    def mend(self):
        """Ends `fail`."""
        self.fail(0)

    @contextlib.contextmanager
    def frozen(self):
        """Every write and sync waits."""
        self.fail(Fault.FROZEN)
        yield
        self.mend()

    def limit_files(self, is_limited=True, size=1):
        """The kernel lets the running process write no file beyond `size`, not even its log."""
        self.node.note("disk_fault", fault="LIMITED" if is_limited else None)
        limits = (size if is_limited else resource.RLIM_INFINITY, resource.RLIM_INFINITY)
        resource.prlimit(self.node.process.pid, resource.RLIMIT_FSIZE, limits)

    # A file system of its own.

    def mount(self, megabytes):
        """Puts the directory on a tmpfs, for `fill` and `read_only`. Call it before the start."""
        self.path.mkdir(exist_ok=True)
        self.node.sandbox.mount("-t", "tmpfs", "-o", f"size={megabytes}m", "disk", self.path)

    def fill(self, room=0):
        """Fills a mounted disk but for so many bytes. None frees the space again."""
        self.node.note("disk_fault", fault=None if room is None else "FULL")
        with open(self.path / "junk", "wb") as junk:
            about = os.statvfs(self.path)
            if room is not None:
                os.posix_fallocate(junk.fileno(), 0, about.f_bavail * about.f_frsize - room)

    def read_only(self, is_read_only=True):
        """Remounts a mounted disk, while the node is stopped. Under a running node, a file system
        that turns read-only is `fail(Fault.WRITES | Fault.SYNCS)`."""
        self.node.note("disk_fault", fault="READ_ONLY" if is_read_only else None)
        run("mount", "-o", f"remount,{'ro' if is_read_only else 'rw'}", self.path)


def _remove(path):
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path, ignore_errors=True)
    else:
        path.unlink(missing_ok=True)
