# N-audit7: a block that was saved in 16 parts never took its proposer's header

**How it showed.** In a second reading of [N-ready2](bug-N-ready2-a-signer-forgot-the-header.md), whose receipts wait for that header. The store refused it as one part too many, for good. It takes several restarts within the block's slot.

**Fix.** A block's first save with no chunks always has room. It costs nothing.

**Test.** `a_block_that_has_used_up_its_room_still_takes_…`.
