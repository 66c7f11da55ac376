# N-jumps1: a chunk that had just been read was called missing

**How it showed.** In the random history of seed 900945, in one run of 40. A node had started while its syncs failed. When they worked again, `Node::chunk` said that it had no chunk of a block that it owed.

**Cause.** It read the chunk, and then looked up the header. A segment's last batch leaves the index for a moment when the segment is synced at last, to be scanned again, and the lookup fell in that moment.

**Fix.** The header is looked up before the read too. A chunk with none is a transient error.

**Test.** `a_chunk_that_is_read_while_its_file_is_scanned_again_…` in `crates/node/tests/nodes/unread.rs`.

**Cost.** None.
