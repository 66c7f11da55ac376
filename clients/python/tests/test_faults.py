"""Faults that are rare or slow on real nodes, shown by a server that stands in for one."""

import itertools
import os
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock
from urllib.parse import parse_qs, urlsplit

from swell_client import Refused, Swell


def answer(body, status=200, length=None):
    return b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (status, length or len(body), body)


class Faults(unittest.TestCase):
    def serve(self, respond, *, closes=False):
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                self.wfile.write(respond(self))
                self.close_connection = closes

            def do_POST(self):
                self.do_GET()

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return self.enterContext(Swell(f"127.0.0.1:{server.server_port}", token="t", patience_s=1))

    def test_a_forked_client_shares_no_connection(self):
        node = self.serve(lambda request: answer(b"%d" % request.client_address[1]))
        port = node.get("root")
        if (child := os.fork()) == 0:
            try:
                os._exit(node.get("root") == port)
            finally:
                os._exit(2)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(node.get("root"), port)

    def test_a_silent_node_is_a_connection_error_to_a_reader(self):
        for said in b"", answer(b"\0\0", length=100):
            node = self.serve(lambda _, said=said: said)
            with mock.patch("swell_client._http.GRACE_S", 0.2), self.assertRaises(ConnectionError):
                next(node.read_stream(1, timeout_ms=0))

    def test_a_slice_that_a_proxy_cuts_short_is_not_given(self):
        with self.assertRaises(ConnectionError):
            next(self.serve(lambda _: answer(b"\0\0\0\5sli")).read_stream(1))

    def test_a_key_in_base64_arrives_whole(self):
        def echo(request):
            key = parse_qs(urlsplit(request.path).query)["proposer"][0].encode()
            return answer(len(key).to_bytes(4) + key)

        self.assertEqual(next(self.serve(echo).read_stream(1, proposer="a+b/c=")), b"a+b/c=")

    def test_a_refusal_is_heard_while_the_body_is_sent(self):
        refusal = answer(b'{"error": "wrong_time", "message": ""}', 409)
        node = self.serve(lambda _: refusal, closes=True)
        for call in (
            lambda: node.stream(1, (time.sleep(0.01) or b"part" for _ in itertools.count())),
            lambda: node.stream(1, [bytes(30_000_000)]),
            lambda: node.publish(1, bytes(30_000_000)),
        ):
            with self.assertRaises(Refused) as raised:
                call()
            self.assertEqual(raised.exception.error, "wrong_time")

    def test_only_a_proxys_timeout_is_repeated(self):
        bodies = [b"<html>", b'{"error": "not_dispersed", "message": ""}']
        with self.assertRaises(Refused) as raised:
            self.serve(lambda _: answer(bodies.pop(0), 504)).certificate("root")
        self.assertEqual(raised.exception.error, "not_dispersed")

    def test_follow_reports_only_events_that_are_lost(self):
        event = b'data: {"type": "%s"}\nid: a-%d\n\n'
        streams = [event % (b"wanted", 1) + event % (b"lagged", 1), event % (b"lagged", 5)]
        events = self.serve(lambda _: answer(streams.pop(0))).follow()
        self.assertEqual([it["id"] for it in itertools.islice(events, 2)], ["a-1", "a-5"])

    def test_a_file_is_sent_as_it_comes_and_not_line_by_line(self):
        node = self.serve(lambda it: answer(b"%d" % int(it.rfile.readline(), 16)), closes=True)
        reader, writer = os.pipe()
        os.write(writer, b"a\n" * 1000)
        threading.Timer(1, os.close, [writer]).start()
        with open(reader, "rb") as pipe:
            self.assertEqual(node.stream(1, pipe), 2000)
