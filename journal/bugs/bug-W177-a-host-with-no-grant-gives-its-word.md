# W177: a new host with no grant calls the old host's blocks abandoned

**Found by** the test of the proposer's word.

**How it showed.** The old host was cut off, and went on publishing under its grants. Those blocks were abandoned, and later available.

**Cause.** `give_word` needs no grant.

**Fix.** The signer [gives its word](../a-proposers-word.md#the-word-is-a-signature) only for slots that this process has had the right to sign.

**Test.** `a_new_host_speaks_only_…` in `crates/signing/tests/signer/passing.rs`, and its script.

**Cost.** Empty slots in which the proposer had no grants end with *missing*.
