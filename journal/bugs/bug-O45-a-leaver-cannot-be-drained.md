# O45: a leaver that had fetched blocks could not be drained

**Found by** the test of the operator's tools.

**How it showed.** A leaver stayed up for the retention, and its chain got blocks there. `swell drain` then failed for those blocks, and said to check the peers, which refused the node.

**Cause.** The node confirmed blocks whose retention outlasted its admission.

**Fix.** It raises no `custody` event for a block that it fetches after leaving, as it already took no such supply. Once validators refuse it, its drain does not wait for published blocks of those slots.

**Test.** `test_a_leaver_that_has_stayed_for_the_retention_can_be_drained`.

**Cost.** A leaver's chain gets no receipts.

A supplied block that the leaver has fetched is [O428](bug-O428-a-leaver-waits-for-a-fetched-supply.md).
