"""A drive with a bad sector."""

import contextlib
import ctypes
import errno
import mmap
import os
import re
import signal
import struct
import subprocess
import tempfile
import time


def sh(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()


def keep_mounts_private():
    assert ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace"
    sh("mount", "--make-rprivate", "/")


def mount(image, path):
    """Mounts a file through a new loop device, which goes with its last user."""
    device = sh("losetup", "--find", "--show", image)
    try:
        sh("mount", device, path)
    finally:
        sh("losetup", "--detach", device)


class Drive(contextlib.ExitStack):
    """ext4 at `path`, on a drive that can have one bad sector, and can read slowly.
    It needs root, /dev/fuse, losetup, mkfs.ext4 and filefrag."""

    SIZE = 1 << 30

    def __init__(self, read_bytes_per_s=float("inf")):
        super().__init__()
        self.rate = read_bytes_per_s

    def __enter__(self):
        keep_mounts_private()
        with contextlib.ExitStack() as stack:
            fuse, self.path = (stack.enter_context(tempfile.TemporaryDirectory()) for _ in range(2))
            self.bad, device = mmap.mmap(-1, 8), os.open("/dev/fuse", os.O_RDWR)
            options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
            assert ctypes.CDLL(None).mount(b"drive", fuse.encode(), b"fuse", 0, options) == 0, (
                "no FUSE"
            )
            if not (server := os.fork()):
                try:
                    self.serve(device)
                finally:
                    os._exit(0)
            os.close(device)
            stack.callback(lambda: (os.kill(server, signal.SIGKILL), os.waitpid(server, 0)))
            stack.callback(subprocess.run, ["umount", "--lazy", fuse])
            sh("mkfs.ext4", "-qF", "-b", "4096", "-E", "nodiscard", f"{fuse}/drive")
            mount(f"{fuse}/drive", self.path)
            stack.callback(subprocess.run, ["umount", "--lazy", self.path])
            self.push(stack.pop_all())
        return self

    def spoil(self, path, offset):
        """The sector with this byte of a file can no longer be read.
        The file is dropped from the page cache."""
        for line in sh("filefrag", "-v", "-b4096", path).splitlines():
            if found := re.match(r"\s*\d+:\s*(\d+)\.\.\s*(\d+):\s*(\d+)\.\.", line):
                first, last, physical = map(int, found.groups())
                if first <= offset // 4096 <= last:
                    self.bad[:] = struct.pack("q", (physical - first) * 4096 + offset)
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def serve(self, device):
        """One file, by the kernel's FUSE protocol."""
        image, free_at = mmap.mmap(-1, self.SIZE), 0

        def attributes(node):
            return struct.pack(
                "<6Q10I",
                node,
                self.SIZE,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0o40700 if node == 1 else 0o100600,
                1,
                0,
                0,
                0,
                4096,
                0,
            )

        while request := os.read(device, (1 << 20) + 4096):
            (_, code, unique, node), body, error = struct.unpack_from("<IIQQ", request), b"", 0
            if code in (15, 16):  # READ, WRITE
                (_, offset, size), (bad,) = (
                    struct.unpack_from("<QQI", request, 40),
                    struct.unpack("q", self.bad),
                )
                if code == 16:
                    image[offset : offset + size], body = (
                        request[80 : 80 + size],
                        struct.pack("<2I", size, 0),
                    )
                elif bad and offset <= bad < offset + size:
                    error = errno.EIO
                else:
                    free_at = max(free_at, time.time() - 0.05) + size / self.rate
                    time.sleep(max(0, free_at - time.time()))
                    body = image[offset : offset + size]
            elif code == 26:  # INIT
                body = struct.pack(
                    "<4I2H2I2H8I", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256, 0, *[0] * 8
                )
            elif code == 1 and request[40:] == b"drive\0":  # LOOKUP
                body = struct.pack("<4Q2I", 2, 0, 1000, 1000, 0, 0) + attributes(2)
            elif code in (3, 4):  # GETATTR, SETATTR
                body = struct.pack("<Q2I", 1000, 0, 0) + attributes(node)
            elif code == 14:  # OPEN, with no cache
                body = struct.pack("<Q2I", 0, 1, 0)
            elif code == 17:  # STATFS
                body = struct.pack("<5Q10I", 0, 0, 0, 0, 0, 4096, 255, 4096, *[0] * 7)
            elif code in (2, 36, 42):  # These have no answer.
                continue
            elif code not in (18, 20, 25):  # RELEASE, FSYNC, FLUSH
                error = errno.ENOENT if code == 1 else errno.ENOSYS
            with contextlib.suppress(FileNotFoundError):
                os.writev(device, [struct.pack("<IiQ", 16 + len(body), -error, unique), body])
