"""Connections to a node, and repeating the requests that may yet succeed."""

import json
import os
import socket
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from io import BufferedReader
from itertools import chain
from typing import TypeVar
from urllib.parse import urlsplit

Path = str | os.PathLike[str]
T = TypeVar("T")

RETRY_PAUSE_S = 0.1
# A proxy gives 502 while its node is away.
TRANSIENT_STATUSES = (408, 429, 502, 503)
# A node may be silent this long beyond the wait that it was asked for.
GRACE_S = 30.0
MAX_IDLE_CONNECTIONS = 16
# The other end has closed the connection. A node may first have said why.
CLOSED = (ConnectionError, ssl.SSLEOFError, ssl.SSLSyscallError, ssl.SSLZeroReturnError)


class Refused(Exception):
    """The node said no. `error` is a word for programs, such as "invalid" or "out_of_turn".

    `reason` is the cause of "catching_up" and "not_ready", such as "no_quorum" or "behind".
    "wrong_time" has the reason of an earlier try, if the slot has passed since that.
    """

    def __init__(self, status: int, error: str, message: str, reason: str | None = None) -> None:
        super().__init__(status, error, message)
        self.status, self.error, self.message, self.reason = status, error, message, reason

    def __str__(self) -> str:
        return self.message


class UnixConnection(HTTPConnection):
    def __init__(self, path: str) -> None:
        super().__init__("localhost")
        self.path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.path)


def is_transient(error: Exception) -> bool:
    """True if the same request may succeed later. Waiting mends no certificate or wrong port."""
    if isinstance(error, Refused):
        # A proxy gives 504 while its node is silent. The node's own 504 has a word.
        return error.status in TRANSIENT_STATUSES or (error.status, error.error) == (504, "unknown")
    if isinstance(error, ssl.SSLError):
        return isinstance(error, CLOSED)
    return isinstance(error, OSError | HTTPException)


def insist(patience_s: float, attempt: Callable[[], T]) -> T:
    """Repeats `attempt` after each transient failure, for so long from the first."""
    deadline, cause = None, None
    while True:
        try:
            return attempt()
        except Exception as error:
            if isinstance(error, Refused) and error.reason:
                cause = error
            elif isinstance(error, Refused) and error.error == "wrong_time" and cause:
                # The slot has passed during the tries, so what held them up has cost the turn.
                error.reason = cause.reason
                error.message = f"the slot has passed while the node refused it: {cause}"
            deadline = deadline or time.monotonic() + patience_s
            if not is_transient(error) or time.monotonic() >= deadline:
                raise
        time.sleep(RETRY_PAUSE_S)


def successful(response: HTTPResponse) -> HTTPResponse:
    """Gives the response, or raises the refusal that it is."""
    if response.status < 300:
        return response
    try:
        problem = json.loads(response.read())
        words = problem["error"], problem["message"], problem.get("reason")
        refusal = Refused(response.status, *words)
    except (ValueError, KeyError, TypeError):
        refusal = Refused(response.status, "unknown", f"{response.status} {response.reason}")
    raise refusal


def send_part(sock: socket.socket, response: HTTPResponse, part: bytes) -> bool:
    """Sends one chunk of a body. False if the node has answered already, or has hung up."""
    timeout_s = sock.gettimeout()
    try:
        sock.settimeout(0)
        # A readable socket shows no answer, since TLS has messages of its own.
        with suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
            if response.fp.peek(1):
                return False
        sock.settimeout(timeout_s)
        sock.sendall(b"%X\r\n%b\r\n" % (len(part), part))
    except CLOSED:
        return False
    finally:
        sock.settimeout(timeout_s)
    return True


def parts_of(source: Iterable[bytes]) -> Iterator[bytes]:
    """Reads a file or pipe as its bytes come. Iterating over one would give its lines."""
    if isinstance(source, bytes | bytearray | memoryview):
        return iter([bytes(source)])
    read = getattr(source, "read", None)
    if not callable(read):
        return iter(source)

    def next_part() -> bytes:
        waiting = source.read1(1 << 16) if isinstance(source, BufferedReader) else b""
        part: bytes | None = waiting or read(1 << 16)
        if part is None:
            raise ValueError("the source does not wait for its bytes; make it blocking")
        return part

    return iter(next_part, b"")


def send_parts(sock: socket.socket, parts: Iterator[bytes]) -> HTTPResponse:
    """Sends each part of a body as it is given, until the node answers. Gives that answer."""
    response = HTTPResponse(sock)
    try:
        # An empty chunk ends the body.
        for part in chain(filter(None, parts), [b""]):
            if not send_part(sock, response, part):
                break
        response.begin()
    except BaseException:
        response.close()
        raise
    return response


class Transport:
    """Makes requests to one node. It uses no proxy, which would see the token."""

    def __init__(self, api: str, token: str, ca_file: Path | None) -> None:
        self.url = urlsplit(api if "://" in api or api.startswith("unix:") else f"http://{api}")
        if self.url.scheme not in ("http", "https", "unix"):
            raise ValueError("write HOST:PORT, https://HOST:PORT or unix:PATH")
        if ca_file is not None and self.url.scheme != "https":
            raise ValueError("a certificate has no effect without TLS; write https://HOST:PORT")
        is_tls = self.url.scheme == "https"
        self.tls = ssl.create_default_context(cafile=ca_file) if is_tls else None
        if self.tls and ca_file is not None:
            # Without this, OpenSSL trusts only those of the certificates that sign themselves.
            self.tls.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        self.prefix = "" if self.url.scheme == "unix" else self.url.path.rstrip("/")
        self.authorization = {"Authorization": f"Bearer {token}"}
        # Each connection is listed with the process that opened it.
        self.idle: list[tuple[int, HTTPConnection]] = []

    def connection(self) -> HTTPConnection:
        if self.url.scheme == "unix":
            return UnixConnection(self.url.netloc + self.url.path)
        if self.tls:
            return HTTPSConnection(self.url.netloc, context=self.tls)
        return HTTPConnection(self.url.netloc)

    def begin(
        self,
        connection: HTTPConnection,
        method: str,
        path: str,
        body: Iterator[bytes] | bytes | None,
        headers: Mapping[str, str],
        wait_s: float,
    ) -> HTTPResponse:
        """Gives a successful response, whose body is yet to be read."""
        connection.timeout = wait_s + GRACE_S
        if connection.sock:
            connection.sock.settimeout(connection.timeout)
        path, headers = self.prefix + path, {**headers, **self.authorization}
        if isinstance(body, Iterator):
            connection.request(method, path, None, {**headers, "Transfer-Encoding": "chunked"})
            return successful(send_parts(connection.sock, body))
        try:
            connection.request(method, path, body, headers)
        except CLOSED:
            if connection.sock:
                with suppress(OSError, HTTPException):
                    successful(connection.getresponse())
            raise
        return successful(connection.getresponse())

    def take_idle(self) -> HTTPConnection:
        """Gives an idle connection of this process, or raises IndexError."""
        while True:
            owner, connection = self.idle.pop()
            if owner == os.getpid():
                return connection
            # Processes that share a connection would read each other's answers.
            connection.close()

    def call(
        self, method: str, path: str, body: bytes | None, headers: Mapping[str, str], wait_s: float
    ) -> bytes:
        """Gives the whole of a successful answer."""
        while True:
            try:
                connection, was_idle = self.take_idle(), True
            except IndexError:
                connection, was_idle = self.connection(), False
            is_sound = False
            try:
                answer = self.begin(connection, method, path, body, headers, wait_s).read()
                is_sound = True
                return answer
            except Refused as refusal:
                # The node may close a connection on which it has refused a body.
                is_sound = not body and refusal.error != "unknown"
                raise
            except CLOSED:
                # The node may have closed it while it was idle.
                if not was_idle:
                    raise
            finally:
                if is_sound and len(self.idle) < MAX_IDLE_CONNECTIONS:
                    self.idle.append((os.getpid(), connection))
                else:
                    connection.close()

    def close(self) -> None:
        idle, self.idle = self.idle, []
        for _, connection in idle:
            connection.close()
