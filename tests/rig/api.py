"""A node's HTTP API. Each call goes into the record, with its reply."""

import contextlib
import http.client
import json
import socket
import struct
import time
from urllib.parse import parse_qsl, urlencode

from .steps import require
from .streams import Events, StreamReader, StreamWriter, split_stream

# The bodies of these replies are long and polled often, and no check reads them.
UNRECORDED = ("/v1/status", "/openapi.json")


class Reply:
    """True if its status is 2xx. `status` is None if no answer came. `reply["name"]` is a field."""

    def __init__(self, status=None, body=b"", headers=None, seconds=0.0):
        self.status, self.body, self.headers, self.seconds = status, body, headers or {}, seconds
        is_json = body and "json" in self.headers.get("Content-Type", "")
        self.json = json.loads(body) if is_json else None

    def __bool__(self):
        return self.status is not None and 200 <= self.status < 300

    def __getitem__(self, name):
        require(self.json is not None and name in self.json, f"no `{name}` in {self}")
        return self.json[name]

    def __repr__(self):
        said = self.json or (f"{len(self.body)} bytes" if self else self.body[:300])
        return f"<{self.status or 'no answer'} {str(said)[:400]}>"

    @property
    def error(self):
        """The word of a refusal, such as `missing`; `no answer`; or None after a success."""
        if self.status is None:
            return "no answer"
        return None if self else (self.json or {}).get("error", str(self.status))

    @property
    def root(self):
        """The root that a successful publish or supply names, or None."""
        return self["root"] if self else None


class Api:
    """The calls of a `Node`. Keywords beyond the named ones become the query string.

    `advance`, `publish`, `supply` and `give` are steps, and fail the set-up unless they succeed.
    The other calls return what the node said.
    """

    def connect(self, seconds):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=seconds)
        with self.host.entered():
            connection.sock = socket.create_connection(("127.0.0.1", self.port), seconds)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection

    @property
    def authorization(self):
        return {"Authorization": f"Bearer {self.token}"}

    def call(self, path, body=None, *, method=None, seconds=None, headers=None, **query):
        """Any route. It is a POST if it has a body, which is bytes, or else is sent as JSON."""
        method, headers = method or ("GET" if body is None else "POST"), dict(headers or {})
        seconds = seconds or max(40, (query.get("timeout_ms") or 0) / 1000 + 10)
        target = self.target(path, query)
        entry = self.begin_call(method, target, seconds, headers=dict(headers))
        if isinstance(body, dict | list):
            entry["asked"], headers["Content-Type"] = body, "application/json"
            body = json.dumps(body).encode()
        elif body or (body is not None and path.endswith("/block")):
            entry["sent"] = self.record.digest(body)
        try:
            with contextlib.closing(self.connect(seconds)) as connection:
                # A node may refuse a long body before it has read it all.
                with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                    connection.request(method, target, body, self.authorization | headers)
                return self.end_call(entry, connection)
        except OSError:
            return self.end_call(entry, None)

    @staticmethod
    def target(path, query):
        given = urlencode({name: value for name, value in query.items() if value is not None})
        return f"{path}{'&' if '?' in path else '?'}{given}" if given else path

    def begin_call(self, method, target, patience, **fields):
        path, _, query = target.partition("?")
        fields |= {"method": method, "path": path, "query": dict(parse_qsl(query))}
        return self.note("call", patience=patience, status=None, is_open=True, **fields)

    def end_call(self, entry, connection, read=http.client.HTTPResponse.read):
        """Reads the reply, if there is a connection, and completes the call's entry."""
        parts = ()
        with contextlib.suppress(OSError, http.client.HTTPException):
            if connection:
                response = connection.getresponse()
                parts = response.status, read(response), response.headers
        end = time.time()
        reply, path = Reply(*parts, seconds=end - entry["t"]), entry["path"]
        if reply.json is not None:
            entry["said"] = None if path in UNRECORDED else reply.json
        elif reply and entry["method"] == "GET" and path.endswith("/stream"):
            slices, reply.json = split_stream(reply.body)
            reply.body = b"".join(slices)
            entry.update(got=self.record.digest(reply.body), slices=len(slices), said=reply.json)
        elif reply and path.startswith("/v1/blocks/") and path.count("/") == 3:
            entry["got"] = self.record.digest(reply.body)
            if reply.status == 206:
                entry["range"] = reply.headers["Content-Range"]
        entry.update(end=end, status=reply.status, error=reply.error, is_open=False)
        return reply

    # The node's state.

    def readiness(self):
        return self.call("/readyz")

    def is_ready(self):
        return self.readiness().status == 200

    def status(self):
        return require(self.call("/v1/status"), f"{self} has no status").json

    def metric(self, prefix):
        """The sum of the samples whose lines begin like this."""
        lines = require(self.call("/metrics"), f"{self} has no metrics").body.decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))

    def events(self, after=None):
        """A list that grows with the events of the present process."""
        return Events(self, after)

    # What the chain tells.

    def advance(self, slot, proposer=None, **query):
        require(self.call(f"/v1/slots/{slot}", b"", **query), f"{self} refuses slot {slot}")
        if proposer is not None:
            named = self.call(f"/v1/slots/{slot}/proposer", {"key": proposer.key})
            require(named, f"{self} refuses the proposer of slot {slot}")

    def give(self, epoch):
        """Tells the node a validator set, which `Network.epoch` makes."""
        require(self.call("/v1/epochs", epoch), f"{self} refuses the set")

    def set_followers(self, **fields):
        return self.call("/v1/followers", fields)

    def known(self, items):
        return self.call("/v1/known", _framed(items))

    def ahead(self, slot, items):
        return self.call(f"/v1/slots/{slot}/ahead", _framed(items))

    # Writing.

    def offer(self, slot, block, **query):
        """Publishes, whatever comes of it. The reply is true if the node has signed."""
        return self.call(f"/v1/slots/{slot}/block", block, **query)

    def insist(self, slot, block, seconds, pause=0.2, **query):
        """Offers a block until it is signed or the time is over. Returns the last reply."""
        end = time.monotonic() + seconds
        while not (reply := self.offer(slot, block, **query)) and time.monotonic() < end:
            time.sleep(pause)
        return reply

    def publish(self, slot, block, wait="dispersed", **query):
        """Has a block certified, or with `wait=None` only signed. Returns its root."""
        reply = self.offer(slot, block, wait=wait, **query)
        return require(reply, f"{self} does not publish in slot {slot}").root

    def open_stream(self, slot, **query):
        return StreamWriter(self, self.target(f"/v1/slots/{slot}/stream", query))

    def offer_supply(self, block, **query):
        return self.call("/v1/blocks", block, **query)

    def supply(self, block, **query):
        """Returns the block's root."""
        return require(self.offer_supply(block, **query), f"{self} refuses a supply").root

    # Reading.

    def fetch(self, root, timeout_ms=2000, **query):
        """A get's whole reply."""
        return self.call(f"/v1/blocks/{root}", timeout_ms=timeout_ms, **query)

    def get(self, root, timeout_ms=2000, **query):
        """The block's bytes, or the word with which it was refused."""
        reply = self.fetch(root, timeout_ms, **query)
        return reply.error or reply.body

    def read_stream(self, slot, **query):
        """The reply's `body` is the slices' bytes, and its `json` says how the stream ended."""
        return self.call(f"/v1/slots/{slot}/stream", **query)

    def follow_stream(self, slot, **query):
        """Like `read_stream`, but returns a `StreamReader` at once."""
        return StreamReader(self, self.target(f"/v1/slots/{slot}/stream", query))

    def header(self, root, **query):
        return self.call(f"/v1/blocks/{root}/header", **query)

    def slot_blocks(self, slot, **query):
        return self.call(f"/v1/slots/{slot}/blocks", **query)

    def certificate(self, root, **query):
        return self.call(f"/v1/blocks/{root}/certificate", **query)

    def verify(self, certificate, **query):
        return self.call("/v1/certificates/verify", certificate, **query)

    def chunk(self, root, index=0):
        return self.call(f"/v1/blocks/{root}/chunks/{index}")

    def custody(self, root):
        """How many chunks the node lists, or None if it says "ask again" or does not answer."""
        reply = self.call(f"/v1/blocks/{root}/custody")
        return len(reply["chunks"]) if reply else 0 if reply.status == 404 else None

    def explain(self, root):
        return self.call(f"/v1/blocks/{root}/explain")

    # Draining.

    def begin_drain(self):
        return self.call("/v1/drain", b"")

    def drain_status(self):
        return self.call("/v1/drain")

    def cancel_drain(self):
        return self.call("/v1/drain", method="DELETE")


def _framed(items):
    return b"".join(struct.pack(">I", len(item)) + item for item in items)
