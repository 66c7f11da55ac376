"""A root stands for one string of bytes, by docs/commitment.md."""

import re

import commitment
from blake3 import blake3


def digest_of(data):
    """What stands for bytes in the record. It ends with their length."""
    return f"{blake3(data).hexdigest(16)}:{len(data)}"


def roots_and_digests(history):
    """Every call that says which bytes a root has: the call, the root and the bytes' digest."""
    for call in history.successes("publish", "write_stream", "supply"):
        if "sent" in call:
            yield call, call["said"]["root"], call["sent"]
    for call in history.successes("get"):
        yield call, call["root"].lower(), call["got"]
    for call in history.successes("read_stream"):
        if call["said"].get("verdict") == "available":
            yield call, call["said"]["root"], call["got"]
    for entry in history.of("feed"):
        if entry["line"]["type"] == "block":
            yield entry, entry["line"]["root"], entry["line"]["got"]


def bytes_match_their_root(history):
    """All calls agree, and the blocks that the record has whole are encoded anew."""
    digests, roots = {}, {}
    for call, root, digest in roots_and_digests(history):
        history.tally["bytes"] += 1
        if digest not in roots and digest in history.blocks:
            roots[digest] = commitment.root_of(history.blocks[digest])
        if roots.setdefault(digest, root) != root:
            yield call, f"these bytes have the root {roots[digest]}"
        elif digests.setdefault(root, digest) != digest:
            yield call, f"this root has the bytes {digests[root]}"


def _is_part(history, whole, first, digest):
    """Whether the bytes of `digest` are those of `whole` from `first` on. None if not kept."""
    length, kept = int(digest.split(":")[1]), history.blocks.get(whole)
    return None if kept is None else digest_of(kept[first : first + length]) == digest


def _may_begin_with(history, offer, digest):
    length = int(digest.split(":")[1])
    if "written" not in offer:
        return _is_part(history, offer.get("sent"), 0, digest) is not False
    is_kept = length <= len(history.blocks.get(offer["written"], b""))
    return _is_part(history, offer["written"], 0, digest) or (
        not is_kept and length <= offer["written_bytes"]
    )


def parts_match_their_block(history):
    """A range is that part of its block. A stream with no verdict begins an offered block."""
    digests = {root: digest for _, root, digest in roots_and_digests(history)}
    for call in history.calls("get"):
        if call["status"] == 206 and call["root"] in digests:
            history.tally["ranges"] += 1
            first, last, length = map(int, re.findall(r"\d+", call["range"]))
            whole, part = digests[call["root"]], call["got"]
            is_as_long = whole.endswith(f":{length}") and part.endswith(f":{last + 1 - first}")
            if not is_as_long or _is_part(history, whole, first, part) is False:
                yield call, "these bytes are not that part of the block"
    for call in history.successes("read_stream"):
        if call["said"].get("verdict") != "available" and not call["got"].endswith(":0"):
            offers = history.offers_to(call)
            history.tally["unfinished streams"] += bool(offers)
            if offers and not any(_may_begin_with(history, it, call["got"]) for it in offers):
                yield call, "no offered block begins with these bytes"


def chunks_are_proven(history):
    for call in history.successes("chunk"):
        history.tally["chunks"] += 1
        layout = commitment.Layout(call["said"]["block_bytes"])
        tree, chunk, proof = (bytes.fromhex(call["said"][it]) for it in ("tree", "chunk", "proof"))
        is_proven = commitment.chunk_is_proven(layout, tree, call["index"], chunk, proof)
        if not is_proven or layout.root(tree) != call["root"]:
            yield call, "the proof does not lead to the root"


def good_blocks_are_never_invalid(history):
    good = {root for _, root, _ in roots_and_digests(history)}
    for call in history.calls("get"):
        if call["status"] == 422 and call["root"] in good:
            yield call, "some bytes have this root"
    for entry in history.events("invalid"):
        if entry["event"]["root"] in good:
            yield entry, "some bytes have this root"
