# L63: disks that were replaced soon after a lowered retention lost its blocks

**Found by** the second test of custody and verdicts.

**How it showed.** Each new disk took only the shorter term. The block was gone everywhere after 210 of its 1,000 slots.

**Cause.** A longer term needs several listers, but a scheduled header is accepted from one, and the digests then matched. Terms that came before the first told slot were dropped.

**Fix.** A block's retention is part of its digest, so peers list it until the node keeps it as long. The table of waiting terms is gone. A term counts if it ends no later than those of over a third of the stake, so a liar can no longer lengthen new blocks after a real lowering. Such a term also brings back a block that the node has deleted.

**Test.** `a_new_disk_learns_a_term_from_lists_that_come_one_after_another`, `a_block_comes_back_if_its_term_is_shown_only_after_it_was_deleted`.

**Cost.** While a third of the stake or less has a longer retention than the rest, its nodes and the others exchange whole lists.
