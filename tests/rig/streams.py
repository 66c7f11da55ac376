"""The calls that stay open: writing and reading a stream, and following events."""

import contextlib
import http.client
import json
import time

from .steps import background, require


def _slices(body):
    slices, at = [], 0
    while length := int.from_bytes(body[at : at + 4]):
        slices.append(body[at + 4 : at + 4 + length])
        at += 4 + length
    return slices, body[at + 4 :]


def split_stream(body):
    """A stream's slices, and its last line, which is None if the reply was cut."""
    slices, last_line = _slices(body)
    return slices, json.loads(last_line) if last_line else None


class StreamWriter:
    """A block that is being streamed. It stays open until `finish` or `abandon`."""

    def __init__(self, node, target, seconds=60):
        self.node, self.written = node, b""
        self.entry = node.begin_call("POST", target, seconds, headers={})
        self.connection = node.connect(seconds)
        node.sandbox.callback(self.connection.close)
        self.connection.putrequest("POST", target)
        for header in (node.authorization | {"Transfer-Encoding": "chunked"}).items():
            self.connection.putheader(*header)
        self.connection.endheaders()
        node.record.keep_written(self.entry, b"")

    def write(self, data):
        """A node that has refused the stream takes no more bytes, and `finish` says why."""
        self.written += data
        self.node.record.keep_written(self.entry, self.written)
        with contextlib.suppress(OSError):
            self.connection.send(b"%x\r\n%b\r\n" % (len(data), data))
        return self

    def finish(self):
        """Ends the block, and returns the node's reply."""
        self.entry.update(sent=self.node.record.digest(self.written), finished=time.time())
        self.write(b"")
        with contextlib.closing(self.connection):
            return self.node.end_call(self.entry, self.connection)

    def abandon(self):
        self.entry["abandoned"] = time.time()
        self.connection.close()


class StreamReader:
    """`body` has the slices' bytes that have come so far. `wait` returns the whole reply."""

    def __init__(self, node, target, seconds=120):
        self._received = bytearray()
        entry, connection = (
            node.begin_call("GET", target, seconds, headers={}),
            node.connect(seconds),
        )
        node.sandbox.callback(connection.close)
        connection.request("GET", target, None, node.authorization)
        self.wait = background(node.end_call, entry, connection, self._read).result

    def _read(self, response):
        while part := response.read1():
            self._received += part
        return bytes(self._received)

    @property
    def body(self):
        return b"".join(_slices(bytes(self._received))[0])


class Events(list):
    """A node's events as they come, each with the monotonic time `at` which it did."""

    def __init__(self, node, after):
        connection = node.connect(1500)
        headers = {} if after is None else {"Last-Event-ID": str(after)}
        connection.request("GET", "/v1/events", None, node.authorization | headers)
        response = connection.getresponse()
        require(response.status == 200, f"{node} gives no events")
        background(self._read, node, node.run, connection, response)

    def _read(self, node, run, connection, response):
        with (
            contextlib.closing(connection),
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            for line in response:
                if line.startswith(b"data:"):
                    event = json.loads(line[5:])
                    node.note("event", run=run, event=event)
                    self.append(event | {"at": time.monotonic()})

    def of_type(self, name):
        return [event for event in self if event["type"] == name]
