# S38: a voter that lost its disk let a new host sign beside the old one

**Found by** a review of the known issues.

**How it showed.** Among four, the old host had a lease from a voter that was then wiped. A new host got the key at once from that voter and from one that had not heard the old host for long.

**Cause.** A grant from an empty disk looked like proof that the old host had no lease there.

**Fix.** If a quorum needs a voter that has revoked a lease, a grant that names no earlier holder counts only after 22 s. The new host then gives up what could be signed by that time.

**Test.** `a_new_host_waits_out_the_lease_…` in `crates/signing/tests/signer/moves.rs`.

**Cost.** Such a takeover waits 22 s from its own start, and not from the crash.
