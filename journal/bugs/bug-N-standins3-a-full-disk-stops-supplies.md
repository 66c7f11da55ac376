# N-standins3: a node whose disk was full served no block that its chain supplied

**How it showed.** In random runs of real nodes, a validator and a follower asked for an old block for 14 s in vain. The chain that had it supplied it each time, and got 507.

**Cause.** A supplied block was [lent](bug-C7-room-for-supplied-blocks.md) when the room for such blocks was used up, but not when the save failed.

**Fix.** It is lent then too. `supply` still gives the error.

**Test.** `a_supplied_block_that_the_disk_refuses…` in `crates/node/tests/nodes/unread.rs`.

**Cost.** The memory of loans, which was bounded already.
