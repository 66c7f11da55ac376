# L33: a wiped rich node was ready without a fast chain's blocks

**Found by** the test of custody.

**How it showed.** A validator with 70% of the stake lacked 291 of 1,400 small blocks, and named none.

**Cause.** A block that under a third lists is kept on trust. Each was charged `max_block_bytes`, and one that found no room got no job.

**Fix.** A block is charged by its length, as a pin is. The status names one for which there is no room as unobtainable.

**Tests.** `small_blocks_take_little_…` and `a_listed_block_for_which_there_is_no_room_is_named` in `crates/custody/src/tests/lists.rs`.

**Cost.** More small blocks can be kept on trust, within the same bytes.
