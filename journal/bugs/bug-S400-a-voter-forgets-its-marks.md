# S400: a voter with another disk or host gives a slot twice

**Found by** the tests of the claims, and of spares at two sites.

**How it showed.** Two processes of a key both won a slot, if the voter that their quorums shared had been wiped or restored, had crashed while its disk hung, or had two hosts.

**Cause.** A voter took its disk for the only one on which its key had voted.

**Fix.** [A gap](../voters-that-lose-their-marks.md), in which its vote does not count.

**Test.** `lost_marks.rs` and `crossed_hosts_…` in `crates/signing/tests/signer`, and `test_a_returning_host_that_is_promoted_too_…`.

**Cost.** Among four with one down, up to five slots, or a promotion.
