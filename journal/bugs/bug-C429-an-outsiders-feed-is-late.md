# C429: the feed of a joiner or a leaver was 10 s late

**Found** earlier, and listed among the known issues without a test.

**How it showed.** Each block came about 10 s after its header, first as a gap.

**Cause.** No block comes unasked to a validator outside the set, and its feed fetched one only once that was a gap.

**Fix.** Such a validator's feed counts each block as missed, and so fetches it within a second.

**Test.** `a_validator_outside_the_set_fetches_each_block_at_its_header`.
