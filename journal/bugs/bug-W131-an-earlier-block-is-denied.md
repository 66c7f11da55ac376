# W131: a node that was away denied a block of a longer retention

**Who found it.** The test of the fixes of losses.

**How it showed.** It was ready, and called the header missing and the slot expired, while its peers gave both.

**Cause.** That of L61.

**Fix.** That of L61.

**Tests.** `new_disks_take_an_earlier_published_block_back_for_its_whole_term`.

**Cost.** That of L61.
