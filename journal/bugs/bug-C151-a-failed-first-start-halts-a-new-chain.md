# C151: a first start that fails halts a new chain

**Found by** the test of the changes to signing.

**How it showed.** Three of four validators launched a chain with rounds. One had first been started while its port was taken. The other two signed no round of the first height. On a running chain, a wiped node's failed start cost a restarted peer three told slots. It came with the fix of S37.

**Cause.** `Builder::start` writes the identity before it binds. The next process finds a used disk with no file of grants, and `Witness::infer_role` takes that for a spare's.

**Fix.** A disk is taken for a spare's only if it was told slots beyond the chain's first. Its gap ends two slots or rounds after the last of those.

**Test.** `used_disks_that_have_no_role_…` in `crates/signing/tests/signer/gaps.rs`, and its script.

**Cost.** None.
