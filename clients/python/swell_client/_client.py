"""One method for each request of the API."""

import json
import math
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing
from http.client import HTTPConnection, HTTPException, HTTPResponse, IncompleteRead
from typing import Any, Self, cast
from urllib.parse import urlencode

from ._feed import Opened, read_feed
from ._http import RETRY_PAUSE_S, Path, Refused, Transport, insist, is_transient, parts_of
from ._types import (
    Chunk,
    Custody,
    DrainStatus,
    Event,
    FeedItem,
    Header,
    Published,
    SigningStatus,
    SlotBlocks,
    Status,
    StreamEnd,
    Validator,
    ValidatorSet,
    Verified,
)

# A stream of events that is alive has a comment this often.
KEEPALIVE_S = 15.0


class Swell:
    """One node, at "127.0.0.1:7400", "https://HOST:PORT" or "unix:PATH". Threads may share it.

    Over TLS it trusts the certificates in `ca_file`, or else the system's authorities. A call is
    repeated for `patience_s` while the node is busy or cannot be reached. That is safe, since the
    API takes every request twice without harm. A node's refusal raises `Refused`.
    """

    def __init__(
        self,
        api: str,
        token_file: Path | None = None,
        *,
        token: str | None = None,
        ca_file: Path | None = None,
        patience_s: float = 10.0,
    ) -> None:
        if token_file is not None and token is None:
            with open(token_file, encoding="utf-8-sig") as file:
                token = file.read()
        elif token_file is not None or token is None:
            raise TypeError("give either token_file or token")
        self.api, self.patience_s = api, patience_s
        self._transport = Transport(api, token.strip(), ca_file)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections that are idle."""
        self._transport.close()

    def advance_slot(self, slot: int, *, epoch: int | None = None) -> None:
        """Begins a slot. Slots may be skipped, and going back is ignored.

        `epoch` is the first slot of the validator set in force. A node that lacks that set signs
        nothing, and is not ready, until it is given it.
        """
        query = "" if epoch is None else f"?epoch={epoch}"
        self._call("POST", f"/v1/slots/{slot}{query}")

    def set_validators(self, validators: ValidatorSet) -> None:
        """Gives the next validator set."""
        self._tell("/v1/epochs", validators)

    def validator_sets(self, from_slot: int | None = None) -> list[ValidatorSet]:
        """Gives up to 64 sets, oldest first, from that of `from_slot` or of the oldest retained."""
        query = "" if from_slot is None else f"?from_slot={from_slot}"
        return cast(list[ValidatorSet], self._ask(f"/v1/epochs{query}"))

    def check_validator(self, entry: Validator) -> None:
        """Raises `Refused` for an entry with which a set would be refused."""
        self._tell("/v1/validators/check", entry)

    def set_proposer(self, slot: int, key: str) -> None:
        """Names a slot's proposer, in a set with `told_proposers`."""
        self._tell(f"/v1/slots/{slot}/proposer", {"key": key})

    def set_followers(self, keys: Iterable[str], others: int = 0) -> None:
        """Says which keys may follow the node, and how many others, until it stops."""
        self._tell("/v1/followers", {"followers": list(keys), "other_followers": others})

    def known(self, items: Iterable[bytes]) -> None:
        """Says that the chain has these items, and that the other validators probably have."""
        self._call("POST", "/v1/known", _join(items))

    def ahead(self, slot: int, items: Iterable[bytes]) -> None:
        """Sends items to every validator now, because this slot's block may have them."""
        self._call("POST", f"/v1/slots/{slot}/ahead", _join(items))

    def publish(
        self, slot: int, block: bytes, *, dispersed: bool = True, timeout_ms: int = 12_000
    ) -> Published:
        """Sends a block to every validator, and waits until it no longer needs this node.

        With `dispersed=False` it returns as soon as the root is known, with no certificate.
        """
        query = f"?wait=dispersed&timeout_ms={timeout_ms}" if dispersed else ""
        answer = self._call("POST", f"/v1/slots/{slot}/block{query}", block, wait_ms=timeout_ms)
        return cast(Published, json.loads(answer))

    def stream(
        self, slot: int, parts: Iterable[bytes], *, dispersed: bool = True, timeout_ms: int = 12_000
    ) -> Published:
        """Publishes the block that `parts` make, and sends each on as it is given.

        This call is never repeated. If it or `parts` raises, the slot may have no block.
        """
        query = f"?wait=dispersed&timeout_ms={timeout_ms}" if dispersed else ""
        with closing(self._transport.connection()) as connection:
            path, begin = f"/v1/slots/{slot}/stream{query}", self._transport.begin
            answer = begin(connection, "POST", path, parts_of(parts), {}, timeout_ms / 1000).read()
        return cast(Published, json.loads(answer))

    def read_stream(
        self, slot: int, *, proposer: str | None = None, timeout_ms: int = 60_000
    ) -> Iterator[bytes | StreamEnd]:
        """Gives a slot's block in slices as they arrive, and last how it has ended.

        `timeout_ms` is the longest wait for each. A node that goes away raises ConnectionError.
        """
        query = urlencode({"timeout_ms": timeout_ms} | ({"proposer": proposer} if proposer else {}))
        path = f"/v1/slots/{slot}/stream?{query}"
        connection, response = self._open(path, {}, timeout_ms / 1000, self.patience_s)
        with closing(connection), response:
            try:
                while length := int.from_bytes(_read_exactly(response, 4)):
                    yield _read_exactly(response, length)
                yield cast(StreamEnd, json.loads(response.read()))
            except (OSError, HTTPException, ValueError) as error:
                raise ConnectionError("the stream was cut short; read it again") from error

    def supply(self, block: bytes, *, slot: int | None = None) -> str:
        """Gives a block's root, once it is on the node's disk and is retained as if it were new.

        `slot` is the one that the chain has reached. The retention counts from no earlier one.
        """
        query = "" if slot is None else f"?slot={slot}"
        return cast(str, json.loads(self._call("POST", f"/v1/blocks{query}", block))["root"])

    def get(self, root: str, timeout_ms: int = 2000, *, slot: int | None = None) -> bytes | None:
        """Gives a block, or None if it is missing so far or has expired. Invalid ones raise."""
        try:
            return self.fetch(root, timeout_ms, slot=slot)
        except Refused as refusal:
            if refusal.error not in ("missing", "expired"):
                raise
            return None

    def fetch(
        self,
        root: str,
        timeout_ms: int = 2000,
        *,
        slot: int | None = None,
        part: range | None = None,
    ) -> bytes:
        """Gives a block or a `part` of it, or raises `Refused` with missing, expired or invalid.

        Only a call that names the `slot`, or a later one, can be told that the block has expired.
        """
        if part is not None and not (part and part.step == 1 and part.start >= 0):
            raise ValueError("a part is a range of one byte or more, with no step")
        headers = {"Range": f"bytes={part.start}-{part.stop - 1}"} if part else {}
        query = f"timeout_ms={timeout_ms}" + ("" if slot is None else f"&slot={slot}")
        return self._call("GET", f"/v1/blocks/{root}?{query}", None, headers, timeout_ms)

    def header(self, root: str, *, slot: int | None = None) -> Header:
        """Gives the latest signed header that the node has for this root, or that of a `slot`."""
        query = "" if slot is None else f"?slot={slot}"
        return cast(Header, self._ask(f"/v1/blocks/{root}/header{query}"))

    def slot_blocks(self, slot: int) -> SlotBlocks:
        """Lists a slot's proposers, the blocks that the node has heard of, and who is unheard."""
        return cast(SlotBlocks, self._ask(f"/v1/slots/{slot}/blocks"))

    def certificate(
        self,
        root: str,
        timeout_ms: int = 5000,
        *,
        two_thirds: bool = False,
        slot: int | None = None,
        proposer: str | None = None,
    ) -> bytes:
        """Gathers a block's certificate, in the binary form that a chain passes around."""
        threshold = "two_thirds" if two_thirds else "one_third"
        fields = dict(threshold=threshold, timeout_ms=timeout_ms, slot=slot, proposer=proposer)
        query = urlencode({name: value for name, value in fields.items() if value is not None})
        path = f"/v1/blocks/{root}/certificate?format=binary&{query}"
        return self._call("GET", path, wait_ms=timeout_ms)

    def verify_certificate(self, certificate: bytes) -> Verified:
        """Checks what `certificate` has given at any node. A false one raises `Refused`."""
        answer = self._call("POST", "/v1/certificates/verify?format=binary", certificate)
        return cast(Verified, json.loads(answer))

    def custody(self, root: str) -> Custody:
        """Lists the chunks that the node has acknowledged."""
        return cast(Custody, self._ask(f"/v1/blocks/{root}/custody"))

    def chunk(self, root: str, index: int) -> Chunk:
        """Gives one chunk and its proof, from the node's own disk."""
        return cast(Chunk, self._ask(f"/v1/blocks/{root}/chunks/{index}"))

    def evidence(self, root: str, timeout_ms: int = 2000) -> bytes:
        """Gives the proof that a root is invalid, for `swell verify evidence`."""
        path = f"/v1/blocks/{root}/evidence?timeout_ms={timeout_ms}"
        return self._call("GET", path, wait_ms=timeout_ms)

    def explain(self, root: str) -> list[dict[str, Any]]:
        """Says where a block's time went, for each retained slot that has the root."""
        return list(self._ask(f"/v1/blocks/{root}/explain"))

    def explain_slot(self, slot: int) -> list[dict[str, Any]]:
        """Says where the time went, for each block of a slot."""
        return list(self._ask(f"/v1/slots/{slot}/explain"))

    def timings(self, root: str, *, slot: int | None = None) -> dict[str, Any]:
        """Asks the linked validators how long a block took there, and what bounded it."""
        query = "" if slot is None else f"?slot={slot}"
        return dict(self._ask(f"/v1/blocks/{root}/timings{query}"))

    def status(self) -> Status:
        """Says what the node knows and is doing."""
        return cast(Status, self._ask("/v1/status"))

    def promote(self) -> SigningStatus:
        """Makes a spare the active node. Call it only once the active one has ended for good."""
        return cast(SigningStatus, self._ask("/v1/promote", "POST"))

    def drain(self) -> DrainStatus:
        """Begins a drain. Poll `drain_status` until the disk is safe to wipe."""
        return cast(DrainStatus, self._ask("/v1/drain", "POST"))

    def drain_status(self) -> DrainStatus:
        """Says how far a drain has come."""
        return cast(DrainStatus, self._ask("/v1/drain"))

    def cancel_drain(self) -> DrainStatus:
        """Has the node confirm blocks again."""
        return cast(DrainStatus, self._ask("/v1/drain", "DELETE"))

    def wait_alive(self, timeout_s: float = 60.0) -> None:
        """Returns once the node answers."""
        insist(timeout_s, lambda: self._transport.call("GET", "/healthz", None, {}, 0))

    def wait_ready(self, timeout_s: float = 60.0) -> None:
        """Returns once the node is ready."""
        insist(timeout_s, lambda: self._transport.call("GET", "/readyz", None, {}, 0))

    def metrics(self) -> str:
        """Gives the text that Prometheus scrapes."""
        return self._call("GET", "/metrics").decode()

    def blocks(
        self, from_slot: int = 0, *, after: str = "", follow: bool = False
    ) -> Iterator[FeedItem]:
        """Gives a "start", and then every block once, in slot order unless it is marked late.

        Store each item's cursor with what is made of it, and go on with `after`. A cursor that
        is another disk's, or too old, raises "cursor_unknown" or "cursor_expired". With `follow`
        it never ends, and waits for a node that is away.
        """

        def open_after(cursor: str, patience_s: float) -> Opened:
            query = {"bytes": "raw", "from_slot": from_slot, "follow": int(follow)}
            path = "/v1/blocks?" + urlencode(query | ({"after": cursor} if cursor else {}))
            return self._open(path, {}, 0, patience_s)

        later_s = math.inf if follow else self.patience_s
        opened = open_after(after, self.patience_s)
        return read_feed(opened, after, lambda cursor: open_after(cursor, later_s))

    def events(self, after: str = "") -> Iterator[Event]:
        """Gives what happens from now on, or `after` the event with that id.

        Events that are lost have one of the type "lagged" in their place. The end of the stream,
        as when the node stops, raises ConnectionError.
        """
        return _read_events(*self._open_events(after, self.patience_s))

    def follow(self, after: str = "") -> Iterator[Event]:
        """Gives the same as `events`, but waits for a node that is away, and then goes on."""
        connection, response = self._open_events(after, self.patience_s)
        start = response.getheader("Swell-Event-ID", "")
        return self._resume(_read_events(connection, response), start)

    def _resume(self, events: Iterator[Event], last_id: str) -> Iterator[Event]:
        while True:
            try:
                for event in events:
                    # A node that cuts off a slow reader counts the unread events as lost, but stays
                    # before them. The next stream has them, or begins by saying that they are gone.
                    if event["type"] == "lagged" and event["id"] == last_id:
                        continue
                    last_id = event["id"]
                    yield event
            except ConnectionError:
                time.sleep(RETRY_PAUSE_S)
                events = _read_events(*self._open_events(last_id, math.inf))

    def _open_events(self, after: str, patience_s: float) -> tuple[HTTPConnection, HTTPResponse]:
        return self._open("/v1/events", {"Last-Event-ID": after}, KEEPALIVE_S, patience_s)

    def _open(
        self, path: str, headers: Mapping[str, str], wait_s: float, patience_s: float
    ) -> tuple[HTTPConnection, HTTPResponse]:
        """Opens a stream on a connection of its own. A node that is away raises ConnectionError."""
        connection = self._transport.connection()

        def attempt() -> HTTPResponse:
            connection.close()
            return self._transport.begin(connection, "GET", path, None, headers, wait_s)

        try:
            return connection, insist(patience_s, attempt)
        except Exception as error:
            connection.close()
            if is_transient(error) and not isinstance(error, Refused | ConnectionError):
                raise ConnectionError(f"the node does not answer: {error}") from error
            raise

    def _call(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        wait_ms: int = 0,
    ) -> bytes:
        # A repeat would send only what the first attempt has left of a file or an iterator.
        if isinstance(body, Iterator) or hasattr(body, "read"):
            body = b"".join(parts_of(cast(Iterable[bytes], body)))

        def attempt() -> bytes:
            return self._transport.call(method, path, body, headers or {}, wait_ms / 1000)

        return insist(self.patience_s, attempt)

    def _ask(self, path: str, method: str = "GET") -> Any:
        return json.loads(self._call(method, path))

    def _tell(self, path: str, value: object) -> None:
        self._call("POST", path, json.dumps(value).encode(), {"Content-Type": "application/json"})


def _join(items: Iterable[bytes]) -> bytes:
    return b"".join(len(item).to_bytes(4, "big") + item for item in items)


def _read_exactly(response: HTTPResponse, length: int) -> bytes:
    data = response.read(length)
    if len(data) < length:
        raise IncompleteRead(data, length - len(data))
    return data


def _read_events(connection: HTTPConnection, response: HTTPResponse) -> Iterator[Event]:
    fields: dict[bytes, bytes] = {}
    cause = None
    with closing(connection), response:
        try:
            for line in response:
                name, _, value = line.partition(b":")
                fields[name] = value.strip()
                if line == b"\n" and (data := fields.pop(b"data", None)):
                    yield cast(Event, json.loads(data) | {"id": fields[b"id"].decode()})
        except (OSError, HTTPException) as error:
            cause = error
    raise ConnectionError("the stream of events has ended; go on with `after`") from cause
