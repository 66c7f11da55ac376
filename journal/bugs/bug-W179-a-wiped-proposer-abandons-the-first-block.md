# W179: a wiped proposer calls the chain's first block abandoned

**Found by** the test of the proposer's word.

**How it showed.** Readers were told *abandoned* of a block that came later.

**Cause.** A new disk in a young chain with no known block passes for the key's first.

**Fix.** The signer [gives its word](../a-proposers-word.md#the-word-is-a-signature) only for slots that this process has had the right to sign.

**Test.** `a_wiped_node_does_not_speak_…` in `crates/signing/tests/signer/passing.rs`, and its script.

**Cost.** So a new disk calls no earlier slot abandoned while a validator is away.
