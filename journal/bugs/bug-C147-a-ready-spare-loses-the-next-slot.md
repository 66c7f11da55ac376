# C147: a spare that was ready lost the next told slot

**Found by** one failure of `a_spare_stands_by_and_takes_over_…` under load.

**How it showed.** The spare was ready, the chain told the next slot, and `publish` gave `catching_up`. That failure did not come again in 40 runs, but a test of the signer with slow syncs shows the same every time.

**Cause.** Any answer that grants the key made the spare ready, but a vote begins only with the answer to a question of its own kind. A slow sync left that question without a grant, and it was repeated up to a second later, in the next slot.

**Fix.** A voter that knows its slot sends a vote before a link's first grant.

**Test.** `a_spare_that_is_ready_after_its_voters_slow_syncs_…` in `crates/signing/tests/signer/takeovers.rs`.

**Cost.** At most one more answer on each link of a key that has a twin.
