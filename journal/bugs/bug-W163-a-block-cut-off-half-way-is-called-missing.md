# W163: a node that is cut off in mid-block calls it missing

**Found by** the third test of the record.

**How it showed.** It knew of the cut, listed chunks of the block as its custody, and said *missing*.

**Cause.** The rule against that left out blocks that the node had seen live.

**Fix.** The exception is deleted.

**Test.** Its script, and `a_node_that_is_cut_off_in_mid_block_does_not_call_it_missing`.

**Cost.** Such a node raises no `missing` event for that block either.
