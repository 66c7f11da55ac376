# W43: a stream that ended in time was called abandoned

**Found by** the test of streams.

**How it showed.** It ended one slot late, and the reader was two slots ahead of its proposer.

**Cause.** A slot was over once it had left the reader's own live slots.

**Fix.** It is over after a [check](../what-a-node-knows.md) that began when no node in step could sign for it any more, or after its proposers had said that they were beyond it.

**Tests.** `a_reader_that_is_two_slots_ahead_…` in `crates/node/tests/nodes/streams.rs`.

**Cost.** *Unfinished* comes up to one slot (3 s with short slots) and a round trip later.
