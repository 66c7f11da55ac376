# W162: a follower denies a longer retention's unnamed header (open)

**Found by** the third test of the operator's tools.

**How it showed.** After the retention was lowered, a follower with an upstream down listed no block for a slot whose block it held.

**Cause.** The doubt about a header ended by the present retention, though the claim on its copy lasted longer.

**Fix.** The doubt lasts for as long as that claim is owed.

**Why it is open.** The follower now says "ask again". But it goes on saying so when its last upstream returns. That has not been traced.

**Test.** Its script, which is expected to fail, and `a_follower_doubts_an_unnamed_header_for_as_long_as_it_owes_the_block`.

**Cost.** None.
