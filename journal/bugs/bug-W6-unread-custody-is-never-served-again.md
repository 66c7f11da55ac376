# W6: after passing read errors, intact custody was never served again

**How it showed.** Reads failed for a moment. A block that was checked at the start, a supplied block, or an invalid block's evidence was then *missing* to peers until a restart.

**Cause.** The protocol stopped offering unread chunks, and only a gap in its own lane made it read them again.

**Fix.** The store reads them again every second, a part at a time, so one bad sector keeps back only its own chunks. What it gets goes to the protocol as `Input::Restored`.
`/evidence` gives 503 meanwhile.

That was not enough: an asker that had been told "I have nothing" in the middle of its fetch never asked again. The holder now counts it among its watchers, and tells it when there is more.

**Tests.** `a_supplied_block_is_served_again_after_failed_reads` and `custody_that_is_unread_at_the_start_…`, in `crates/node/tests/nodes/unread.rs`.

**Cost.** Up to four failing reads of 512 kB a second, for as long as a disk refuses, and one thread from the first failure on.

**Found by the audit.** While a segment was unread, `/custody` and `Node::custody` still listed nothing for its blocks. They now give the same transient error as a get.
`custody_that_is_unread_at_the_start_is_never_missing…` asserts it.

**Short lists.** That left a 200 with a part of a block's chunks, if the rest was in an unread file or in a batch whose sync had failed. Now `/custody` gives 503 then, unless it has all that the node
ever saves of a block: the first k chunks, and its lane in each epoch. So new blocks are still listed beside a file that stays unread. `Node::custody` does not know the lanes, and gives its error for every root meanwhile.
Tests: `custody_that_is_partly_unread_is_listed_whole_or_not_at_all` and `while_a_segment_is_unread_custody_is_listed_only_where_the_list_is_whole`.
