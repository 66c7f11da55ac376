# W160: a node denies a header before it has noticed a cut

**Found by** the test of the fixes to answers.

**How it showed.** For about a second after a cut, a node said 404 of a header that its peers had just certified.

**Cause.** A denial rested on links that only seemed to be live.

**Fix.** A denial of a header, or of a block in a past slot that is not closed, waits for a quorum's lists that were begun after the question.

**Test.** `a_denial_waits_for_lists_that_are_newer_than_the_question`.

**Cost.** Each such denial takes a round trip. A node begins 128 lists a second at most, so among 100 links it takes up to 1 s.
