# K13: a wiped leaver forgets a repeated block

**Found by** the test of the record.

**How it showed.** A leaver's disk was replaced after the next set had published the same bytes again. It was ready with no chunk of the block.

**Cause.** A node's lane was taken from the root's latest header alone.

**Fix.** It owes its lane in each set that has a header of the root.

**Tests.** `a_wiped_leaver_takes_back_a_block_that_the_next_set_has_published_again`.

**Cost.** A wiped node fetches one more lane of such a block for each set.
