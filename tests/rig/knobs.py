"""The settings of shim.c and guest.c, which a running node reads from a mapped file."""

import ctypes
import mmap


class _Layout(ctypes.Structure):
    """As in knobs.h."""

    _fields_ = [
        ("lost_ns", ctypes.c_int64),
        ("skew_ms", ctypes.c_int64),
        ("faults", ctypes.c_int64),
        ("percent", ctypes.c_int64),
        ("delay_ms", ctypes.c_int64),
        ("positioned_only", ctypes.c_int64),
        ("page", ctypes.c_int64),
        ("file", ctypes.c_char * 64),
    ]


class Knobs:
    def __init__(self, path):
        self.path = path
        path.write_bytes(bytes(ctypes.sizeof(_Layout)))
        with open(path, "r+b") as file:
            self.values = _Layout.from_buffer(mmap.mmap(file.fileno(), 0))

    def turn(self, **values):
        for name, value in values.items():
            setattr(self.values, name, value)
