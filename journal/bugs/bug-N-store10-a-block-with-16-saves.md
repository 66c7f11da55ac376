# N-store10: a block with 16 saves was refused its header and its lane for as long as it was kept

**How it showed.** By reading, and then on a real node whose disk had been given a block in 16 parts, one of them its proposer's header alone. The block was then supplied. The node tried to save that header again, and its lane, and
was refused at each retry. So it could give no receipt for the block, and counted failed saves. To have so many parts takes several restarts, or repairs, within the block's retention.

**Cause.** Past 16 parts the store took a header only once, and chunks only if they made the block whole. The protocol saves the header again after a supply or a late read, and a supply has only the first k chunks.

**Fix.** A header that is on the disk, synced, and has no room to be written again, counts as saved. One that may be only in the page cache is written again. A whole block has 16 more parts for chunks that it lacks.

**Test.** `a_block_that_has_used_up_its_saves_does_not_fail_the_disk_when_it_is_supplied`. It fails without either half.

**Cost.** A whole block may have 32 entries in the index. The format is the same.
