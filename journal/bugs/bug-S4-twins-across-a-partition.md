# S4: twins that a partition parted both signed

**Found by** the test that checks a record of requests. It was a known issue.

**How it showed.** Each process kept a peer, and both signed every slot.

**Cause.** One peer's answers were enough to go on signing, or to begin after 3 s.

**Fix.** Twins that have met need a majority of [votes](../votes-for-slots.md). Up to 128 validators, a start needs that majority too, or two thirds of the stake.

**Tests.** `in_a_partition_only_the_twin_…` and `twins_in_a_large_set_…` in `crates/signing/tests/signer/takeovers.rs`, and `twins_that_have_met_…` in the model check.

**Cost.** The minority's side no longer signs. A spare that is first started during the partition can still sign beside the active process.
