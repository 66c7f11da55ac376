# C446: one header with no block stops the feed of a joiner or leaver

**Who found it.** The attack on the fixes to the feed.

**How it showed.** A proposer was killed as it published. At a validator outside the set, 91 later blocks got no line until the chain stopped.

**The cause.** The fix of C429 had such a node fetch every block by calling it missed. The feed waits for missed blocks as long as any comes, and new ones never stopped.

**The fix.** Those blocks are fetched, and are not missed. So a block waits 2 s for them, as elsewhere.

**Tests.** `a_block_that_never_comes_holds_up_no_feed_…` and `test_a_header_with_no_block_does_not_stop_…`.

**What it cost.** Outside the set, a block whose fetch ends over 2 s after a later one's is a gap, and then late.
