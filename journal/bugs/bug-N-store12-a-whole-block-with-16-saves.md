# N-store12: a whole block with 16 saves in one slot could not be supplied again

**How it showed.** A real node was started, supplied the same block and stopped, again and again in one slot. The 17th `supply` gave `NotSaved(TooManyParts)`.

**Cause.** A supply saves the first k chunks again, so that the disk counts the block's age from then. Past 16 parts the store takes only chunks that it lacks ([N-store10](bug-N-store10-a-block-with-16-saves.md)).
The block stayed on the disk with the lease that it had.

**Fix.** A block is as old as its youngest part. So where it has no parts left, `Store::supply` writes its first chunk again, and then any of the first k that it lacks.
A save of no chunks would not do, since that names the block's proposer. Parts that have only the first chunk do not count against the 32 that a lane or a repair may need.

**Tests.** `a_whole_block_that_has_used_up_its_saves_can_be_supplied` in `crates/node/tests/nodes/unread.rs`, and `a_block_that_is_supplied_after_each_start_…` and the next in `crates/lab/tests/storage/reads.rs`.

**Cost.** The format is the same. Each such supply takes a few pages and an entry in the index, until the block goes. A process needs one in a slot, so only restarts add to them.
It reads the first k chunks back.

**The fix's own bug.** At first it relied on them unread, so a chunk that had rotted since the start was acknowledged again, and not written. Tests: `a_supply_of_a_block_with_no_parts_left_…` and the next.
