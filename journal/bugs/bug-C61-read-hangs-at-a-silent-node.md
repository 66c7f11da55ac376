# C61: read hangs at a silent node

**Found by** the test of clients.

**How it showed.** `swell read` waited for ever at a node that was paused or cut off.

**Cause.** Only the node timed the slices.

**Fix.** `client/guard.rs` limits every read and write of every command.

**Test.** `endings::read_ends_when_its_node_falls_silent`.

**Cost.** None.
