# C93: a restarted proposer lost its turn beside a slow joiner

**Found by** seed 2000357 of `swell search`.

**How it showed.** The node refused its slot with `catching_up`, with every validator up.

**Cause.** A start keeps its slots if everybody answers. The joiner linked just after the turn's slot had passed, and was asked only for coming turns.

**Fix.** It is also asked for a turn that can still be signed late. After a clean stop a small set needs only its [grants](../grants.md), and the checker no longer excuses that case.

**Tests.** `a_witness_that_links_late_…` and `a_clean_stop_keeps_…` in `crates/signing/tests/signer/starts.rs`.

**Cost.** None.
