# W510: among many, validators pass blocks that spread just before they expire

**Found by** the test of the feed's fixes, on real processes.

**How it showed.** A proposer among 16 was cut off for a retention. In four runs of six, up to five validators had no line for some of its certified blocks.

**Cause.** A certificate needs only a third. The others hear of an old header by routine comparisons, which came after it had expired. `Straggler` went only to followers.

**Fix.** A validator that accepts such a header tells 16 others.

**Test.** `a_header_that_comes_shortly_before_it_expires_…`. The case on real processes, `test_many_validators_hear_…`, is a race, and runs at night: the first version of it failed one more run of six without the fix, and none of six with it.

**Cost.** 16 messages from each validator for each such block. Validators of 0.2.0 skip them.
