"""A head over 16 kB gets 431, and a path with a space gets 400, both with an empty body.

Promise: `Problem` is "the body of every answer that is not a success", which includes "a malformed
request (400)" (/openapi.json).

The control has a short head, and writes the space as %20.

Cause: hyper answers these itself, in `converse` of crates/node/src/http/connections.rs, before the
router sees them.
"""

import http.client
import socket

from cluster import PORT, Cluster, conclude


def trial(has_trigger):
    cookie, space = ("a" * 20_000, " ") if has_trigger else ("a", "%20")
    heads = [f"GET /v1/status HTTP/1.1\r\nCookie: {cookie}", f"GET /v1/blocks/a{space}b HTTP/1.1"]
    with Cluster(1) as net:
        net.start_all()
        bodies = []
        for head in heads:
            with socket.create_connection(("127.0.0.1", PORT), 10) as connection:
                connection.sendall(f"{head}\r\n\r\n".encode())
                answer = http.client.HTTPResponse(connection)
                answer.begin()
                bodies.append(answer.read())
                print(answer.status, bodies[-1][:40])
        return all(b'"error"' in body for body in bodies)


conclude(trial)
