# S41: a former spare does not wait for a forgotten lease

**Found by** the test of the changes to signing.

**How it showed.** As in S38, but the second host had once been the spare. A wiped voter and one that had long lost the first host gave it the key at once, and both hosts signed a slot.

**Cause.** An empty disk answers a claim that `had_twin` with `Rival::Votes`. `Grants::on_answer` takes only the default offer for a blank voter's.

**Fix.** A grant that names no earlier holder counts as blank, whatever the claim said of a twin.

**Test.** `a_new_host_waits_out_the_lease_…` in `crates/signing/tests/signer/moves.rs`, and its script.

**Cost.** None beyond that of S38.
