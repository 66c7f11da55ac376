# C114: one peer's restart makes a new disk halt a large told chain

**Found by** the second test of grants.

**How it showed.** A clean stop and a new disk lost the awaited slot. Grants caused this.

**Cause.** The key is given back only where the present link has had a claim, and `Sampled` believes one witness.

**Fix.** A release goes to every link, and one witness's copy replaces all the others' guesses.

**Test.** `in_a_large_set_one_witness_with_the_release_…` in `crates/signing/tests/signer`.

**Cost.** None.
