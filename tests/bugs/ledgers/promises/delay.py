"""Holds up the packets that this namespace routes, since some kernels have no netem.

    python3 delay.py MOST_MS

Each host is up to half of that from the router. Packets come in at the device `far`."""

import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import sys
import time

TUNSETIFF, TUN_WITHOUT_INFO = 0x400454CA, 0x1001

device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"far", TUN_WITHOUT_INFO))
distance_s = [random.random() * int(sys.argv[1]) / 2000 for _ in range(256)]
held, serial = [], itertools.count()
while True:
    wait_s = max(0, held[0][0] - time.monotonic()) if held else None
    if select.select([device], [], [], wait_s)[0]:
        packet = os.read(device, 65536)
        due = time.monotonic() + distance_s[packet[14]] + distance_s[packet[18]]
        heapq.heappush(held, (due, next(serial), packet))
    while held and held[0][0] <= time.monotonic():
        os.write(device, heapq.heappop(held)[2])
