"""Checks of what the reader of a stream is promised. A finished stream also meets every other check."""
# mypy: allow-untyped-calls, allow-untyped-decorators

from collections.abc import Iterator
from typing import Any

from history import History
from promises import promise
from tamper import FORGERIES

Entry = dict[str, Any]
Cases = Iterator[tuple[bool, Entry]]


def _offers(h: History, read: Entry) -> list[Entry]:
    proposer = h.roster.proposer(read["slot"])
    return [e for e in h.all("publish") if (e["slot"], e["node"]) == (read["slot"], proposer)]


@promise("14a")
def streams_have_their_roots(h: History) -> Cases:
    """A stream that ends as available was exactly the block with that root, by the documents' code."""
    for e in h.all("read"):
        if e["end"].get("verdict") == "available":
            found = h.root_of(e["body"]), len(h.body(e["body"]))
            yield found == (e["end"]["root"], e["end"]["block_bytes"]), e


@promise("14b")
def slices_are_in_order(h: History) -> Cases:
    """Whatever a reader gets is the start of what the slot's proposer was given, however it ends."""
    for e in h.all("read"):
        if read := h.body(e["body"]):
            yield any(h.body(offer["sent"]).startswith(read) for offer in _offers(h, e)), e


@promise("14c")
def abandoned_is_true(h: History) -> Cases:
    """A stream is called abandoned only if it has no certified block, and an honest one never invalid."""
    for e in h.all("read"):
        is_certified = any(it.get("json", {}).get("certificate") for it in _offers(h, e))
        verdict = e["end"].get("verdict")
        yield verdict != "invalid" and not (verdict == "abandoned" and is_certified), e


@promise("14d")
def readers_are_told(h: History) -> Cases:
    """A reader whose node stays up is told how the stream has ended."""
    for e in h.all("read"):
        if h.live(e["node"], e["began"], e["t"]):
            yield e["end"].get("verdict") == e["verdict"], e


def _other_bytes(h: History, e: Entry) -> None:
    (h.directory / "bodies" / "tampered-slice").write_bytes(b"other" + h.body(e["body"]))
    e["body"] = "tampered-slice"


FORGERIES.update(
    {
        "14a": _other_bytes,
        "14b": _other_bytes,
        "14c": lambda _, e: e["end"].update(verdict="invalid"),
        "14d": lambda _, e: e.update(end={}),
    }
)
