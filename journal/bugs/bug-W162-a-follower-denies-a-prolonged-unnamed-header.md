# W162: a follower denies a longer retention's unnamed header

**Found by** the third test of the operator's tools.

**How it showed.** After the retention was lowered, a follower with an upstream down listed no block for a slot whose block it held.

**Cause.** The doubt about a header ended by the present retention, though the claim on its copy lasted longer.

**Fix.** The doubt lasts for as long as that claim is owed.

The follower then said "ask again" for good. Once it had believed the longer term, later listings counted as having no time left, and were not judged. They now accept the header.

**Tests.** Its script, `a_follower_doubts_an_unnamed_header_for_as_long_as_it_owes_the_block` and `a_follower_accepts_a_longer_retentions_unnamed_header_…`.

**Cost.** None.
