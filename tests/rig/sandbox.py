"""A case's own namespaces, folder and processes, which all go when the case ends."""

import contextlib
import ctypes
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from .steps import require

NEW_MOUNTS, NEW_NETWORK = 0x20000, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def run(*words, stdin=None):
    """Runs a command that must succeed, and returns its output."""
    words = list(map(str, words))
    done = subprocess.run(words, input=stdin, capture_output=True, text=True)
    require(done.returncode == 0, f"{' '.join(words)}: {done.stderr.strip()}")
    return done.stdout


@contextlib.contextmanager
def returning_to_this_network():
    """Brings the calling thread back to its present network namespace afterwards."""
    with open("/proc/thread-self/ns/net") as home:
        try:
            yield
        finally:
            LIBC.setns(home.fileno(), NEW_NETWORK)


class Sandbox(contextlib.ExitStack):
    """The thread that enters it, and all that this thread starts, has a network namespace and
    mounts of its own. Other parts of the rig push their clean-ups onto it."""

    def __enter__(self):
        self.enter_context(returning_to_this_network())
        is_alone = LIBC.unshare(NEW_MOUNTS | NEW_NETWORK) == 0
        require(is_alone, f"no namespaces: {os.strerror(ctypes.get_errno())}; run as root")
        run("mount", "--make-rprivate", "/")
        run("ip", "link", "set", "lo", "up")
        self.folder = Path(tempfile.mkdtemp(prefix="swell-")).resolve()
        self.callback(shutil.rmtree, self.folder, ignore_errors=True)
        return self

    def spawn(self, *words, **options):
        """Starts a process, with the options of `Popen`. It is killed when the case ends."""
        process = subprocess.Popen(list(map(str, words)), **options)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def mount(self, *words):
        """Runs `mount`, whose last argument is the mount point."""
        run("mount", *words)
        self.callback(subprocess.run, ["umount", "--lazy", words[-1]], capture_output=True)
