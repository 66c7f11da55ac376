"""Stream readers that are gone keep their places, if they sent anything after their request.

Promise: a reader gets 429 only while "256 readers are open with this token" (/openapi.json).

256 readers of a later slot each send an empty line after the request, which HTTP allows, and hang
up. For the next 30 s, and by reading until their timeouts, every reader gets 429. In the control
they send no such line.

Cause: hyper stops watching a socket while it has unread bytes of it, and `Connection::abandoned` in
crates/node/src/http/connections.rs looks only at requests whose answer has not begun.
"""

import socket

from cluster import PORT, Cluster, conclude, wait


def trial(has_trigger):
    with Cluster(2, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        net.advance(1)
        net.publish(0, 1, b"the block")
        token = (net.homes[1] / "token").read_text().strip()
        request = "GET /v1/slots/9/stream?timeout_ms=600000 HTTP/1.1\r\nHost: node\r\n"
        request += f"Authorization: Bearer {token}\r\n\r\n" + ("\r\n" if has_trigger else "")
        for _ in range(256):
            with socket.create_connection(("127.0.0.1", PORT + 1), 10) as connection:
                connection.sendall(request.encode())
                assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        is_served = wait(lambda: net.call(1, "/v1/slots/1/stream")[0] == 200, 30)
        print("with no reader connected, a new one gets", net.call(1, "/v1/slots/1/stream")[0])
        return is_served


conclude(trial)
