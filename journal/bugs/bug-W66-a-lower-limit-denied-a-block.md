# W66: a node with a lower `max_block_bytes` denies a certified block

**Who found it.** The tests of operators and of recorded requests.

**How it showed.** While the limit was raised one node at a time, the others gave an empty list and *abandoned*.

**The cause.** The block was kept as a copy, as in W34.

**The fix.** That of W34 and W36.

**Tests.** `a_copy_is_listed_if_it_is_over_the_limit_or_its_set_comes_late`.

**What it cost.** Nothing.
