# N-seat6: a key that has run from a copy still passes for new in the original

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Found by** a tester.

**How it showed.** A validator ran from a copy of its folder of `swell init`, and had slot 4 certified. That machine was lost, and it was started from the original. Only a peer that had missed the block answered, and it signed slot 4 again.

**Cause.** Only the copy's `key.unused` was deleted. It is [N-sign6](bug-N-sign6-a-used-key-passed-for-new.md) in another way.

**Why it cannot be mended.** A run on another machine changes nothing in the original, and the peer that answers knows of no block. So the node has the same files and messages as at a true first start, where it is promised to sign with one answer.
To trust the mark in one place only was tried, and [stopped new chains](bug-N-seat2-copied-keys-began-no-chain.md).

**Test.** `known_issue_n_sign6_…`, in `cli/chain.rs`, which puts the mark back as the original has it.
