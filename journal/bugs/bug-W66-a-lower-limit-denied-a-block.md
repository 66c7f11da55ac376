# W66: a node with a lower `max_block_bytes` denies a certified block

**Who found it.** The tests of operators and of recorded requests.

**How it showed.** While the limit was raised one node at a time, the others gave an empty list and *abandoned*.

**The cause.** The block was kept as a copy, as in W34.

**The fix.** A validator accepts the header once over a third of the stake lists it, as in W34. Until then it says "ask again", unless a quorum lacks the header.

**Tests.** `a_copy_is_listed_if_it_is_over_the_limit_or_its_set_comes_late` and `a_listed_header_over_the_limit_is_not_denied_until_a_quorum_lacks_it`.

**What it cost.** A follower with the lower limit says "ask again" of such a slot until its limit is raised, or the slot expires.
