# C121: a key that had met a spare lost a slot that began in an outage

**Found by** the test of grants.

**How it showed.** The node was cut off as its told slot began, and never signed it. The chain halted.

**Cause.** A vote on a new link began after the voter's slot, since a twin might have had the link in between.

**Fix.** A voter whose disk shows that it has had no other holder renews its last vote.

**Test.** `a_key_with_a_spare_keeps_a_told_slot_…` in `crates/signing/tests/signer`.

**Cost.** None.
