"""Partitions for nodes on one machine, with no need of root.

Each validator's roster address belongs to the relay, and the node itself listens on another port.
The relay passes a datagram on from its sender's roster address, so nodes cannot tell that it is there.
"""

import asyncio
import contextlib
import socket

# Added to a validator's port in the roster to give the one that it really listens on.
PORT_OFFSET = 1000
# Room for a whole block, while the relay's thread is busy with the clients.
BUFFER_BYTES = 4_000_000


class Relay:
    def __init__(self, configs, addresses):
        self.cuts, self.sockets, self.hidden = set(), [], []
        for node, (config, address) in enumerate(zip(configs, addresses)):
            host, port = address.split(":")
            hidden = int(port) + PORT_OFFSET
            listed = f'listen = "{address}"'
            assert listed in config.read_text(), "the node would take the relay's address"
            config.write_text(config.read_text().replace(listed, f'listen = "{host}:{hidden}"'))
            public = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            public.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
            public.setblocking(False)
            public.bind((host, int(port)))
            asyncio.get_running_loop().add_reader(public, self._pass_on, node)
            self.sockets.append(public)
            self.hidden.append((host, hidden))

    def _pass_on(self, receiver):
        with contextlib.suppress(BlockingIOError):
            while True:
                datagram, source = self.sockets[receiver].recvfrom(65536)
                sender = self.hidden.index(source)
                if (sender, receiver) not in self.cuts:
                    self.sockets[sender].sendto(datagram, self.hidden[receiver])

    def cut(self, senders, receivers):
        self.cuts |= {(sender, receiver) for sender in senders for receiver in receivers}

    def heal(self):
        self.cuts.clear()

    def close(self):
        for public in self.sockets:
            asyncio.get_running_loop().remove_reader(public)
            public.close()
