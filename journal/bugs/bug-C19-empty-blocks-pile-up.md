# C19: empty blocks piled up in memory, and one get froze the node

**Found by** a tester, on unchanged nodes.

**How it showed.** With short slots an idle chain's nodes used ever more CPU, and one get stopped a node for up to 22 s. Small blocks on a full disk did much the same.

**Cause.** Each new slot read its root from the disk, and that read counted as a use of every twin in memory, so none left. Live blocks became old without passing the limit on their number.
Choosing a block to close took time by the square of that number.

**Fix.** A read does not touch a block that has its verdict. A new slot shares the block that a twin has in memory. Old blocks are held to 128 in every tick, however they came, and the choice is linear.
A get looks only at the twins that are in memory, and what the disk has of a root is kept as a tally.

**Test.** `twins_share_one_rebuilt_block_and_leave_memory_as_others_do` and `small_blocks_that_the_disk_refuses_are_bounded_by_their_number_too`, in `swarm/tests/twins.rs`.

**Cost.** With a full disk, a small block that has a keeper leaves memory after 256 newer ones, and is fetched again if it is asked for.

**An hour of it.** Four real nodes at `83749bda`, with slots of 100 ms by the clock and the default retention, certified 36,024 empty blocks, and none failed. From the twelfth minute, when the retention was full,
each took 3.7 to 4.6% of a core, 43 to 44 MB of memory and 256 to 266 MB of disk, with no trend. Half of the certificates came within 14 ms, and all within 0.32 s.
