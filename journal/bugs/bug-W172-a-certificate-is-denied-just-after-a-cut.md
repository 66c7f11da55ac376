# W172: the current slot's certificate is denied just after a cut

**Found by** the test of the proposer's word.

**How it showed.** A call that named the slot got 404 for a certified block.

**Cause.** It counted as a question about that slot's list, which denies nothing while the slot runs.

**Fix.** Such a call is a denial whenever the node lacks that header, and waits for fresh lists.

**Test.** Its script, and a case in `a_denial_waits_for_lists_that_are_newer_than_the_question`.

**Cost.** A round trip.
