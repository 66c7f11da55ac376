"""Connections that wait long, hang up, or send what is malformed."""

import http.client
import socket
import time

import pytest

from regressions.chains import ONE_PROPOSER, first_block
from rig import background, happens, require

pytestmark = pytest.mark.nightly


@pytest.mark.bug("O21")
@pytest.mark.seconds(680)
def test_a_reader_that_waits_for_eleven_minutes_is_not_closed_as_idle(network, trigger):
    net = network(2, *ONE_PROPOSER).up()
    reading = background(net[1].swell, "read", 1, "--timeout-ms", 900_000, seconds=1000)
    time.sleep(672 if trigger else 20)
    net.advance(1)
    net[0].publish(1, b"the block")
    assert reading.result().returncode == 0 and "the block" in reading.result().stdout


@pytest.mark.bug("O25")
def test_readers_that_hang_up_after_a_stray_line_lose_their_places(network, trigger):
    net = network(2, *ONE_PROPOSER)
    first_block(net)
    request = "GET /v1/slots/9/stream?timeout_ms=600000 HTTP/1.1\r\nHost: node\r\n"
    request += f"Authorization: Bearer {net[1].token}\r\n\r\n" + "\r\n" * trigger
    for _ in range(256):
        with socket.create_connection(("127.0.0.1", net[1].port), 10) as connection:
            connection.sendall(request.encode())
            require(connection.recv(4096).startswith(b"HTTP/1.1 200"), "a reader is refused")
    assert happens(lambda: net[1].read_stream(1), 30)


@pytest.mark.bug("O23")
def test_a_long_or_malformed_head_is_refused_in_json(network, trigger):
    node = network(1).up()[0]
    cookie, space = ("a" * 20_000, " ") if trigger else ("a", "%20")
    for head in (f"/v1/status HTTP/1.1\r\nCookie: {cookie}", f"/v1/blocks/a{space}b HTTP/1.1"):
        with socket.create_connection(("127.0.0.1", node.port), 10) as connection:
            connection.sendall(f"GET {head}\r\n\r\n".encode())
            answer = http.client.HTTPResponse(connection)
            answer.begin()
            assert b'"error"' in answer.read()
