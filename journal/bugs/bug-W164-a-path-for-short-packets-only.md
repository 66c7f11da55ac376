# W164: a node that gets only short packets denies headers

**Found by** the third test of the record.

**How it showed.** Pings passed and headers did not. A ready node said 404 of blocks that were certified 4 to 7 s before.

**Cause.** A denial rested on links that were live, which any packet shows.

**Fix.** It rests on lists that are newer than the question. A list that cannot bring a header does not end.

**Test.** Its script, and `a_denial_waits_for_lists_that_are_newer_than_the_question`.

**Cost.** A round trip for each denial. The node stays ready, and says "ask again".
