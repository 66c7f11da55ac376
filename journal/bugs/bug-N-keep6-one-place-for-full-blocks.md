# N-keep6: a slow fetch of a full block was thrown out by every other

**Found by** a tester, who attacked the fix of M11. It came with that fix.

**How it showed.** A block of `max_block_bytes` from a slow holder never came while another was fetched every few seconds.

**Cause.** Places are counted in whole chunks, which take a little more than the block. So the room had one place for full blocks, and not two.
When the room hardly gains, the fetch that has least makes way, and that was then the only one.

**Fix.** There are always two places. The fetch that has most is thus never the one to go.

**Test.** `the_only_fetch_keeps_its_place_though_whole_chunks_take_more_than_the_largest_block`, in `transfers/memory/tests.rs`.

**Cost.** None beyond M11's. The second of two slow fetches can still make way for newer ones, until the first is done.
