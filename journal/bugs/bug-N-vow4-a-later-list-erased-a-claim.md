# N-vow4: a peer's next list erased its word of a set that had ended

**Found by** a tester. It undid the fix for [N-mend5](bug-N-mend5-an-old-signer-of-an-ended-set.md).

**How it showed.** Three signers of `1192605` had listed a set that the proposer lacked. That ended, and they had a far later one a second before the proposer. It then certified with 3 of 1,004 of the stake.

**Cause.** Only each peer's last list with a lacked set was kept, and a list has no set that has ended.

**Fix.** The lacked sets themselves are kept, 34 for each peer. One goes when the node has it, or when its peer lists others for its slots.

**Test.** `that_outlasts_a_later_list_…`, in `swarm/tests/names.rs`.

**Cost.** None.
