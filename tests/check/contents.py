"""A root stands for one string of bytes, by docs/commitment.md."""

import commitment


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
