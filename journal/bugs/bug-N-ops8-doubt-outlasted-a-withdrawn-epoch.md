# N-ops8: withdrawing an epoch stopped an upgraded node from signing

**Found by** a tester.

**How it showed.** After an upgrade from `702784d`, `SLOT.epoch` was deleted as the documents advise. The node signed nothing until the next set, and named deleted sets that had never existed.

**Cause.** The doubt about sets that the early release may have deleted was treated as a deleted set, whose slots last until the next set that is known.

**Fix.** It is a mark of its own, `SLOT.unmarked`, and covers only the slots before that one.

**Test.** `doubt_of_an_early_releases_sets_does_not_outlast_one_that_is_withdrawn` in `crates/node/tests/nodes/sequence.rs`.

**Cost.** None.
