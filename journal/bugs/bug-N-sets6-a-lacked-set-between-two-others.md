# N-sets6: a roster's future epoch let a node certify by stale stakes

**Found by** a tester.

**How it showed.** A proposer lacked a set of its chain's, and had a later epoch from its roster file. It certified by the old stakes, with 3 of the slot's 104, though every signer had told it of that set. Its status had given no warning.

**Cause.** Sets can now be inserted between others. But a peer's word counted only for a set beyond the node's last, and the status compared only the last.

**Fix.** A receipt does not count while its signer says that the block's slot is in a set which the node lacks, and which begins no earlier than the node's own for that slot.
That also covers a set that replaces the node's, which was open under [W1](bug-W1-certificate-by-an-old-set.md). The status compares all coming sets.

**Tests.** `so_does_a_word_of_a_set_that_lies_before_one_that_the_proposer_has` and `a_word_of_a_set_that_replaces_the_last_counts_too`, in `swarm/tests/readiness.rs`.

**Cost.** A validator whose copy of the slot's set differs from the proposer's adds nothing to its certificates, even if the stakes are the same.
