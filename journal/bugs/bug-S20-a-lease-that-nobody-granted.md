# S20: in a large set, a spare that started in a minority signed beside its twin

**Found by** the test of [grants](../grants.md).

**How it showed.** It signed with one peer of 2.4%.

**Cause.** A process began with a lease of 20 s.

**Fix.** The first lease needs a quorum's answers, or else the voters' grants.

**Tests.** `in_a_large_set_a_process_that_starts_in_a_minority_…` in `crates/signing/tests/signer`.

**Cost.** Such a start dials its voters before its turn.
