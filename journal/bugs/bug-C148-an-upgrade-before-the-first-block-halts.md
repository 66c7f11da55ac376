# C148: an upgrade before the first block halts a chain with rounds

**Found by** the test of the changes to signing.

**How it showed.** Three of four validators were upgraded from `2e02cc78` before the chain's first block, while the fourth was down. None signed any round of the height. After one more restart, the fourth's return did not help either. It came with the fix of S37.

**Cause.** `Witness::infer_role` takes each of those disks for a spare's, and its gap reaches into the next height. Only the process that has inferred the gap can end it, and only if nine tenths of the stake answer.

**Fix.** A disk is taken for a spare's only if it was told slots beyond the chain's first. Its gap ends two slots or rounds after the last of those.

**Test.** `used_disks_that_have_no_role_…` in `crates/signing/tests/signer/gaps.rs`, and its script.

**Cost.** S37 remains possible in a chain's first height.
