# N-ops11: a start did not sync the validator sets

**Found by** a tester.

**How it showed.** A directory was moved to another disk, the node started there, and the power was cut. Custody and the guard were there, and the sets were gone.

**Cause.** Sets were taken into use from the page cache.

**Fix.** A start syncs the sets of the retained slots and the next one. The other coming sets are synced within a second or so.

**Test.** `a_start_syncs_the_sets_that_it_is_about_to_use` in `crates/node/tests/nodes/unread.rs`.

**Cost.** Two syncs at a start for each of those sets.
