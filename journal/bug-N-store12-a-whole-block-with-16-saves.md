# N-store12: a whole block with 16 saves in one slot cannot be supplied again (open)

**How it showed.** A real node was started, supplied the same block and stopped, again and again in one slot. The 17th `supply` gave `NotSaved(TooManyParts)`.

**Cause.** A supply saves the first k chunks again, so that the disk counts the block's age from then. Past 16 parts the store takes only chunks that it lacks ([N-store10](bug-N-store10-a-block-with-16-saves.md)).
The block stays on the disk with the lease that it had. A later slot gives it a new stand-in, which has room.

**Why it is open.** No mend has been tried. To count it as saved would promise a lease that the disk does not know of, and to take every copy would let a node that keeps restarting fill its disk.
The store needs a way to renew a block's age without writing its chunks.

**Test.** `known_issue_n_store12_…` in `crates/node/tests/nodes/unread.rs`.
