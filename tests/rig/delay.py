"""Links with a delay, through a relay on loopback. This file is the relay's program too."""

import collections
import contextlib
import selectors
import socket
import subprocess
import sys
import time

# A delayed node listens so far above its port in the roster, which the relay takes.
PORT_OFFSET = 1000


def delay_links(net, seconds):
    """Delays each packet between validators by so much. Call it before they start. The faults of
    `net.links` do not apply to delayed nodes."""
    ports = [node.port for node in net]
    # Without -P this folder's modules would hide those of the standard library.
    command = [sys.executable, "-P", __file__, seconds, *ports]
    net.sandbox.spawn(*command, stdout=subprocess.PIPE).stdout.readline()
    for node in net:
        node.configure(listen=f"127.0.0.1:{node.port + PORT_OFFSET}")


def relay(seconds, ports):
    selector, waiting, outward = selectors.DefaultSelector(), collections.deque(), {}

    def bind(port, route):
        it = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        it.bind(("127.0.0.1", port))
        it.setblocking(False)
        selector.register(it, selectors.EVENT_READ, route)
        return it

    def take(key):
        """A roster port's route is its number. Each sender gets a socket whose route leads back."""
        packet, sender = key.fileobj.recvfrom(65536)
        route = key.data
        if isinstance(route, int):
            if (route, sender) not in outward:
                outward[route, sender] = bind(0, (key.fileobj, sender))
            route = outward[route, sender], ("127.0.0.1", route + PORT_OFFSET)
        waiting.append((time.monotonic() + seconds, packet, *route))

    for port in ports:
        bind(port, port)
    print(flush=True)
    while True:
        for key, _ in selector.select(max(0, waiting[0][0] - time.monotonic()) if waiting else 1):
            with contextlib.suppress(OSError):
                for _ in range(64):
                    take(key)
        while waiting and waiting[0][0] <= time.monotonic():
            _, packet, through, to = waiting.popleft()
            with contextlib.suppress(OSError):
                through.sendto(packet, to)


if __name__ == "__main__":
    relay(float(sys.argv[1]), list(map(int, sys.argv[2:])))
